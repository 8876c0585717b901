#include "punctual/gateway/plant_clock.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace punctual {
namespace {

/// It takes this many to outvote one that is wrong.
constexpr std::size_t enough_clocks = 3;
constexpr Duration least_step = 100ms;
/// Peers follow a step within a few of their pings.
constexpr Duration step_spreads = 5s;
constexpr std::size_t remembered_steps = 8;

Duration offset_of(UtcTime utc, Instant at) { return utc.time_since_epoch() - at.time_since_epoch(); }

}  // namespace

PlantClock::Reckoning PlantClock::own_reckoning(Instant now) const { return {offset_of(own_.utc(now), now), {}}; }

bool PlantClock::stepped_near(Instant at) const { return !compared_ || stepped_at_ > at - step_spreads; }

void PlantClock::update(Instant now, const Ring& ring) {
    std::vector<const Ring::Member*> peers;
    for (const Ring::Member& member : ring.others()) {
        if (member.round_trip) peers.push_back(&member);
    }
    if (peers.empty()) return;
    // The clocks may have stepped while this gateway was off, and a reading from before that may come again.
    const bool had_compared = std::exchange(compared_, true);
    if (!had_compared) stepped_at_ = now;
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
    if (had_compared && std::chrono::abs(offset - last) > least_step) {
        stepped_at_ = now;
        if (steps_.size() == remembered_steps) steps_.erase(steps_.begin());
        steps_.push_back({utc(now), offset - last});
    }
    reckoning_ = {offset, distances[distances.size() / 2]};
}

}  // namespace punctual
