#pragma once

#include <optional>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {

/// How often a flow is sending, as far as its messages show.
class Pace {
public:
    explicit Pace(const FlowSpec& spec) : spec_(spec) {}

    /// The last of this many further messages was sent at about `sent`. Returns true if `declared` has changed.
    /// Give the serial of a single reading. The first of a device's life may come at any time, so it shows no faster
    /// pace. So may the second, which sets `last` but is no sign of an alarm.
    bool follow(Instant sent, std::int64_t messages, std::optional<Serial> serial = std::nullopt);
    /// Messages were only this far apart. The device was last heard at `heard`.
    void told_of_gap(Instant at, Duration gap, Instant heard);

    /// So many further readings were sent, between `sent_after` and `now`.
    void charge(Instant sent_after, Instant now, std::int64_t readings);
    /// Its `min_period` has changed, so earlier readings say nothing of whether it keeps that.
    void forget_excess() { excess_ = {}; }

    /// Until when it is taken to send faster than `min_period`. A device polices only the rate in its own file.
    [[nodiscard]] Instant over_rate_until() const { return excess_.until; }
    /// Its last pace, within what it has declared.
    [[nodiscard]] Duration last() const { return std::clamp(last_, spec_.min_period, spec_.period); }
    /// When the `nth` message from now on should be sent, at that pace.
    [[nodiscard]] Instant expected(std::int64_t nth) const { return last_sent_ + nth * last(); }
    /// `min_period` if it has been sending faster than its `period` lately, and otherwise that.
    [[nodiscard]] Duration declared() const { return hurry_ > 0 ? spec_.min_period : spec_.period; }
    /// Whether `declared` last changed for a pace that is too fast to be a sender's wandering, or for the end of one.
    [[nodiscard]] bool changed_sharply() const { return sharp_; }
    /// Whether it has kept a faster pace than its `period` for too long to be anything but an alarm.
    [[nodiscard]] bool in_alarm() const;
    /// The closest that they follow each other unless an alarm begins.
    [[nodiscard]] Duration present() const { return scaled(std::min(declared(), last()), untold_gap); }
    /// The closest that its messages may follow each other: `min_period`, unless it is known to break that.
    [[nodiscard]] Duration fastest(Instant heard) const;
    /// The same for what is past. One short gap may be only an alarm's beginning or end, and says nothing of earlier
    /// ones.
    [[nodiscard]] Duration proven(Instant heard) const;

private:
    const FlowSpec& spec_;
    int hurry_ = 0;
    int fast_running_ = 0;
    bool sharp_ = false;
    Instant last_sent_ = long_ago;
    Duration last_ = Duration::max();
    struct {
        Duration gap{};
        Instant stands_until = long_ago;  ///< By the time of the latest news.
        bool again = false;
    } told_;
    struct {
        Instant paid_until = long_ago;  ///< When its readings so far would have ended, at the rate that is allowed.
        Instant last_sent_after = long_ago;
        Instant until = long_ago;
    } excess_;
};

}  // namespace punctual::control
