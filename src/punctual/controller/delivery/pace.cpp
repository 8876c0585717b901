#include "punctual/controller/delivery/pace.hpp"

#include <utility>

namespace punctual::control {
namespace {

// A pace counts once this many more messages have kept it than not.
constexpr int pace_votes = 3;
constexpr int alarm_gaps = 8;
// Both are no stricter than a device is with itself, so a sensor that has its current file always knows first.
constexpr double rate_tolerance = 1.1;
constexpr int burst_readings = 8;

}  // namespace

bool Pace::follow(Instant sent, std::int64_t messages, std::optional<Serial> serial) {
    const Duration before = declared();
    const Duration gap = (sent - std::exchange(last_sent_, sent)) / messages;
    const auto is_of_life = [&](Serial nth) { return serial && *serial % serial_block == nth; };
    if (is_of_life(0)) forget_excess();
    if (is_of_life(0) && gap < spec_.period) return false;
    last_ = gap;
    // Jitter about one limit would pass for an alarm that keeps beginning and ending.
    const bool fast = last_ < (hurry_ > 0 ? spec_.period * 7 / 8 : spec_.period * 3 / 4);
    if (fast && is_of_life(1) && hurry_ <= 0) return false;
    const auto votes = static_cast<int>(std::min<std::int64_t>(messages, pace_votes));
    hurry_ = std::clamp(hurry_ + (fast ? votes : -votes), 1 - pace_votes, pace_votes);
    fast_running_ = fast ? std::min(fast_running_ + 1, alarm_gaps) : 0;
    if (declared() < before) sharp_ = last_ < spec_.period / 2;
    return declared() != before;
}

void Pace::charge(Instant sent_after, Instant now, std::int64_t readings) {
    if (readings == 0 || spec_.direction == Direction::down) return;
    const Duration cost = scaled(spec_.min_period, 1 / rate_tolerance);
    const Duration longest_gap = (now - std::exchange(excess_.last_sent_after, sent_after)) / readings;
    const Instant paid_until = std::max(excess_.paid_until, sent_after) + std::min(readings, window_messages) * cost;
    const Instant limit = now + burst_readings * spec_.min_period;
    excess_.paid_until = std::min(paid_until, limit);
    if (paid_until > limit) excess_.until = now + std::min(cost, 2 * longest_gap) + notice;
}

bool Pace::in_alarm() const { return fast_running_ == alarm_gaps; }

void Pace::told_of_gap(Instant at, Duration gap, Instant heard) {
    // One telling may be lost.
    const Instant until = at + 2 * std::max(gap, short_gap_repeat) + short_gap_repeat / 2;
    const bool again = heard < told_.stands_until;
    told_ = {again ? std::min(gap, told_.gap) : gap, std::max(until, told_.stands_until), again};
}

Duration Pace::fastest(Instant heard) const {
    return heard < told_.stands_until ? std::clamp(told_.gap, 1us, spec_.min_period) : spec_.min_period;
}

Duration Pace::proven(Instant heard) const {
    return may_burst(spec_) && !told_.again ? spec_.min_period : fastest(heard);
}

}  // namespace punctual::control
