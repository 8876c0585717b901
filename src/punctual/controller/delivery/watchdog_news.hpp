#pragma once

#include <optional>
#include <utility>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"

namespace punctual::control {

/// What a valve has reported of its watchdog. It has that from its own file, which may be older than the row in force.
class WatchdogNews {
public:
    /// Reports may come out of order; `at` is when this one was sent.
    void on_report(Instant at, Duration watchdog) {
        if (at < at_) return;
        at_ = at;
        watchdog_ = watchdog;
    }
    void forget() { watchdog_.reset(); }

    [[nodiscard]] std::optional<Duration> reported() const { return watchdog_; }
    /// Whether the valve would fail safe between commands that are on time. When the row changes, a valve that gets its
    /// file at the same moment is given the time to say so.
    bool is_too_short(Lookout& lookout, const FlowSpec& row) {
        const Duration needed = row.period + row.deadline;
        const std::optional<Duration> before = std::exchange(needed_, needed);
        if (before && *before < needed && watchdog_ >= before) excused_until_ = lookout.now() + notice;
        return watchdog_.value_or(needed) < needed && lookout.passed(excused_until_);
    }

private:
    std::optional<Duration> watchdog_;
    std::optional<Duration> needed_;
    Instant at_ = long_ago;
    Instant excused_until_ = long_ago;
};

}  // namespace punctual::control
