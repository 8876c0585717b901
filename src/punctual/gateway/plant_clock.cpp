#include "punctual/gateway/plant_clock.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace punctual {
namespace {

/// It takes this many to outvote one that is wrong.
constexpr std::size_t enough_clocks = 3;
/// Two copies of a reading are matched across a smaller step without knowing of it.
constexpr Duration large_step = 100ms;
/// A clock that is being slewed moves by less between two pings.
constexpr Duration least_step = 1ms;
/// The mesh keeps a reading for less, and peers follow a step within a few of their pings.
constexpr Duration reading_life = 5s;
/// Of large steps, and as many of small ones, so that a clock that wavers does not push a large step out.
constexpr std::ptrdiff_t remembered_steps = 8;

Duration offset_of(UtcTime utc, Instant at) { return utc.time_since_epoch() - at.time_since_epoch(); }

}  // namespace

PlantClock::Reckoning PlantClock::own_reckoning(Instant now) const { return {offset_of(own_.utc(now), now), {}}; }

void PlantClock::follow_last_life(Instant now, UtcTime last_date) {
    formers_.push_back({now, offset_of(last_date, now), reading_life});
}

std::vector<wire::TimeSpan> PlantClock::former_dates(Instant now) const {
    std::vector<wire::TimeSpan> dates;
    for (const Former& former : formers_) {
        const UtcTime date{now.time_since_epoch() + former.offset};
        dates.push_back({date, date + former.slack});
    }
    return dates;
}

wire::DateShifts PlantClock::shifts(Instant now) const {
    wire::DateShifts shifts;
    for (const auto* formers : {&formers_, &peers_formers_}) {
        for (const auto& [left_at, offset, slack] : *formers) {
            const Duration least = offset - reckoning_.offset;
            if (now < left_at + reading_life) shifts.insert(wire::date_shift(least, least + slack));
        }
    }
    return shifts;
}

bool PlantClock::update(Instant now, const Ring& ring) {
    std::erase_if(formers_, [&](const Former& former) { return now >= former.left_at + reading_life; });
    std::vector<const Ring::Member*> peers;
    for (const Ring::Member& member : ring.others()) {
        if (member.round_trip) peers.push_back(&member);
    }
    if (peers.empty()) return false;
    peers_formers_.clear();
    for (const Ring::Member* peer : peers) {
        const Instant at = peer->pong.ping_sent_at;
        for (const auto& [from, to] : peer->pong.former_dates)
            peers_formers_.push_back({at, offset_of(from, at), to - from});
    }
    const std::optional<Instant> last_update = std::exchange(compared_at_, now);
    std::ranges::sort(peers, std::greater{}, [](const Ring::Member* peer) { return peer->pong.ping_sent_at; });
    std::vector<Reckoning> samples{own_reckoning(now)};
    // After a pause or a partition nobody answers, but what they said last still holds.
    for (const Ring::Member* peer : peers) {
        if (!peer->answers(now) && samples.size() >= enough_clocks) continue;
        const Duration half = (peer->round_trip.value_or(0us) + 1us) / 2;
        const Instant read_at = peer->pong.ping_sent_at + half;
        samples.push_back({offset_of(peer->pong.utc, read_at), half + scaled(now - read_at, drift_)});
    }
    std::ranges::sort(samples, {}, &Reckoning::offset);
    // Of two in the middle, the one nearer to the last answer is less likely to have stepped.
    const Duration low = samples[(samples.size() - 1) / 2].offset;
    const Duration high = samples[samples.size() / 2].offset;
    const Duration last = reckoning_.offset;
    const Duration offset = std::chrono::abs(low - last) <= std::chrono::abs(high - last) ? low : high;

    std::vector<Duration> distances;
    distances.reserve(samples.size());
    for (const Reckoning sample : samples) distances.push_back(std::chrono::abs(sample.offset - offset) + sample.error);
    std::ranges::sort(distances);
    const Duration moved = std::chrono::abs(offset - last);
    if (moved > large_step) formers_.push_back({now, last});
    // The median is off by no more than the worst sample is, both now and at the last update.
    const Duration noise = std::ranges::max(samples, {}, &Reckoning::error).error;
    const Duration doubt = noise + std::exchange(noise_, noise) + scaled(now - last_update.value_or(now), drift_);
    const bool has_stepped = last_update && moved > std::clamp(doubt, least_step, large_step);
    if (has_stepped) note({utc(now), offset - last});
    reckoning_ = {offset, distances[distances.size() / 2]};
    return has_stepped;
}

void PlantClock::note(const wire::DateStep& step) {
    const auto is_large = [](const wire::DateStep& one) { return std::chrono::abs(one.by) > large_step; };
    const auto is_alike = [&](const wire::DateStep& other) { return is_large(other) == is_large(step); };
    if (std::ranges::count_if(steps_, is_alike) >= remembered_steps)
        steps_.erase(std::ranges::find_if(steps_, is_alike));
    steps_.push_back(step);
}

}  // namespace punctual
