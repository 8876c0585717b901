#include "punctual/gateway/replicator.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/wire/history_rows.hpp"

namespace punctual {
namespace {

// Past this, a larger batch saves little work for each reading.
constexpr std::size_t full_batch = 16;
// A gateway is busy while it seals a batch this often. The mean gap counts a lull as no more than `longest_gap`.
constexpr Duration busy_gap = 5ms;
constexpr Duration longest_gap = 4 * busy_gap;
// With less time left than this, a reading does not wait for others.
constexpr Duration hurry = 15ms;
// Two of three disks are slow at once about once in 2,000 batches; a fourth copy then saves the rest of the wait.
constexpr Duration least_patience = 8ms;
constexpr Duration most_patience = 100ms;
// No receipt counts after D + 1 s, and a flow with a longer deadline is marked by then.
constexpr Duration flight_life = 3s;
constexpr Duration measure_life = 5s;
constexpr std::size_t max_flights = 8192;
constexpr std::size_t max_spares = 64;

}  // namespace

Replicator::Replicator(const GatewayConfig& config, BatchLog& log, Ring& ring, Outlet<wire::ToPeer>& outlet,
                       const PlantClock& clock, DropSink& drops, GatewayCounters& counters, OnSafe on_safe)
    : config_(config),
      log_(log),
      ring_(ring),
      outlet_(outlet),
      clock_(clock),
      drops_(drops),
      counters_(counters),
      on_safe_(std::move(on_safe)),
      usual_gap_(longest_gap) {}

void Replicator::add(Instant now, const Arrival& arrival, Instant expires, std::uint8_t code) {
    ++counters_.arrivals;
    gathered_.push_back(arrival);
    heard_.emplace_back(now, code);
    const bool may_wait = expires - now > hurry && gathered_.size() < full_batch;
    seal_at_ = std::min(seal_at_, may_wait ? next_seal(now) : now);
}

bool Replicator::is_busy(Instant now) const {
    return last_sealed_ && usual_gap_ < busy_gap && now < *last_sealed_ + longest_gap;
}

Instant Replicator::next_seal(Instant now) const {
    if (is_busy(now)) return now + config_.linger - clock_.utc(now).time_since_epoch() % config_.linger;
    // Batches are spaced, not delayed: after a lull the first goes at once.
    return last_sealed_ ? std::max(now, *last_sealed_ + config_.linger) : now;
}

std::size_t Replicator::batches_at_once(Instant now) const {
    if (!is_busy(now)) return 1;
    const auto has_link = [](const Ring::Member& member) { return member.link.has_value(); };
    return std::min<std::size_t>(home_disks, 1 + std::ranges::count_if(ring_.others(), has_link));
}

void Replicator::seal(Instant now) {
    const auto earliest = [&](const Arrival& arrival) { return clock_.utc(arrival.sent_after) - clock_.error(); };
    wire::TimeSpan times{UtcTime::max(), UtcTime::min()};
    for (const Arrival& arrival : gathered_) times = times.joined({earliest(arrival), earliest(arrival)});
    rows_.clear();
    const std::string shifts = wire::to_text(clock_.shifts(now));
    const Buffer text(shifts.begin(), shifts.end());
    for (std::size_t i = 0; i < gathered_.size(); ++i) {
        const Arrival& arrival = gathered_[i];
        const auto [heard_at, code] = heard_[i];
        // A slow link between a host and its radio ages a message by more than the mesh can tell.
        const Duration uncertainty = std::max(arrival.uncertainty, heard_at - arrival.sent_after);
        put_row(rows_, BatchRow{arrival.flow, wire::RowKind::arrival, arrival.serial, times.to - earliest(arrival),
                                uncertainty + 2 * clock_.error(), view(arrival.payload),
                                static_cast<std::uint8_t>(code | (text.empty() ? 0 : wire::after_clock_step)),
                                view(text), arrival.payload.label});
    }
    launch(now, times).arrivals.swap(gathered_);
    heard_.clear();
    seal_at_ = never;
    if (last_sealed_) usual_gap_ += (std::min(now - *last_sealed_, longest_gap) - usual_gap_) / 32;
    last_sealed_ = now;
}

void Replicator::add(Instant now, const std::vector<wire::HistoryRow>& rows, OnRowsSafe on_safe) {
    if (rows.empty()) return on_safe ? on_safe(now) : void();
    wire::TimeSpan times{UtcTime::max(), UtcTime::min()};
    for (const wire::HistoryRow& row : rows) times = times.joined({row.at, row.at + row.uncertainty});
    rows_.clear();
    for (const wire::HistoryRow& row : rows) {
        const Buffer text(row.text.begin(), row.text.end());
        put_row(rows_, BatchRow{row.flow, row.kind, row.serial, times.to - row.at, row.uncertainty, view(row.payload),
                                row.code, text, row.payload.label});
    }
    launch(now, times).on_rows_safe = std::move(on_safe);
}

Replicator::Flight& Replicator::launch(Instant now, const wire::TimeSpan& times) {
    if (flights_.size() == max_flights) {
        give_up(flights_.front());
        retire_ended();
    }
    ++counters_.batches;
    const wire::Batch batch{{{config_.address, config_.life}, first_number_ + flights_.size()}, times, rows_};
    Flight& flight = flights_.emplace_back();
    if (!spare_.empty()) {
        flight.arrivals = std::move(spare_.back().arrivals);
        flight.arrivals.clear();
        flight.message = std::move(spare_.back().message);
        spare_.pop_back();
    }
    encode_message<wire::ToPeer>(flight.message, batch);
    flight.sealed_at = now;
    flight.widen_at = now + patience();
    review_at_ = std::min(review_at_, flight.widen_at);

    const bool own_disk_helps = log_.health(now) == wire::DiskHealth::good && ring_.counts(config_.address);
    copy(now, flight, own_disk_helps ? home_disks - 1 : home_disks);
    log_.append(batch, BatchLog::Source::own);
    return flight;
}

std::size_t Replicator::copy(Instant now, Flight& flight, std::size_t count) {
    std::size_t sent = 0;
    for (const auto suits : {&Ring::Member::works_well, &Ring::Member::works}) {
        for (const Ring::Member& member : ring_.others()) {
            if (sent == count) return sent;
            if (!(member.*suits)(now) || !ring_.counts(member.address) ||
                std::count(flight.sent_on.begin(), flight.sent_on.end(), member.link) > 0) {
                continue;
            }
            flight.sent_on.push_back(member.link.value());
            outlet_.send_encoded(flight.sent_on.back(), flight.message);
            ++sent;
        }
    }
    return sent;
}

void Replicator::on_synced(Instant now, const BatchId& batch, Address disk) {
    const std::uint64_t place = batch.number - first_number_;
    if (batch.stream != StreamId{config_.address, config_.life} || place >= flights_.size()) return;
    Flight& flight = flights_[place];
    if (flight.ended || !ring_.counts(disk)) return;
    if (!flight.first_disk) {
        flight.first_disk = disk;
        // The second disk's wait would include the patience itself whenever that ran out, and so feed on it.
        usual_wait_ += (std::min(now - flight.sealed_at, most_patience) - usual_wait_) / 64;
    }
    if (flight.first_disk == disk) return;
    flight.ended = true;
    // A stall that is over must not go on keeping hurried readings away.
    if (now > measured_until_) std::tie(mean_wait_, wait_variance_ms2_) = std::pair(now - flight.sealed_at, 0.0);
    const Duration surprise = now - flight.sealed_at - mean_wait_;
    mean_wait_ += surprise / 8;
    wait_variance_ms2_ += (to_ms(surprise) * to_ms(surprise) - wait_variance_ms2_) / 32;
    measured_until_ = now + measure_life;
    counters_.acknowledged += flight.arrivals.size();
    if (!flight.arrivals.empty()) on_safe_(now, flight.arrivals);
    if (flight.on_rows_safe) std::exchange(flight.on_rows_safe, {})(now);
    retire_ended();
}

std::vector<Arrival> Replicator::take_held_up(Instant since) {
    std::vector<Arrival> held_up;
    auto flight = std::ranges::lower_bound(flights_, std::exchange(held_up_taken_to_, since), {}, &Flight::sealed_at);
    for (; flight != flights_.end() && flight->sealed_at < since; ++flight) {
        if (!flight->ended) held_up.insert(held_up.end(), flight->arrivals.begin(), flight->arrivals.end());
    }
    return held_up;
}

void Replicator::on_wakeup(Instant now) {
    if (now >= seal_at_) seal(now);
    if (now >= review_at_) review(now);
}

void Replicator::review(Instant now) {
    review_at_ = never;
    for (Flight& flight : flights_) {
        if (now - flight.sealed_at > flight_life) give_up(flight);
        if (flight.ended) continue;
        if (now >= flight.widen_at) {
            counters_.extra_copies += copy(now, flight, flight.sent_on.empty() ? home_disks - 1 : 1);
            flight.widen_at = now + std::max(patience(), (now - flight.sealed_at) / 2);
        }
        review_at_ = std::min(review_at_, flight.widen_at);
    }
    // In an outage thousands are waiting, and each must not get a pass of its own.
    if (review_at_ != never) review_at_ = std::max(review_at_, now + least_patience / 4);
    retire_ended();
}

void Replicator::give_up(Flight& flight) {
    if (std::exchange(flight.ended, true)) return;
    for (const Arrival& arrival : flight.arrivals) drops_.on_drop(arrival.flow, DropReason::not_replicated);
}

void Replicator::retire_ended() {
    while (!flights_.empty() && flights_.front().ended) {
        if (spare_.size() < max_spares) spare_.push_back(std::move(flights_.front()));
        flights_.pop_front();
        ++first_number_;
    }
}

std::optional<WiredTime> Replicator::wired_time(Instant now) const {
    if (now > measured_until_) return std::nullopt;
    return WiredTime{mean_wait_ + config_.linger / 2, from_ms(std::sqrt(wait_variance_ms2_))};
}

Duration Replicator::patience() const { return std::clamp(4 * usual_wait_, least_patience, most_patience); }

}  // namespace punctual
