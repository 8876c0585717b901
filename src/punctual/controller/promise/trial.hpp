#pragma once

#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/ledger.hpp"

namespace punctual::control {

/// What a flow that is not promised has shown. Its messages earn and cost as they do in the ledger, and the trial
/// starts again whenever they have cost more than they earned, or there is any other trouble.
class Trial {
public:
    void clear() { *this = {}; }
    void interrupt(Instant now, Ledger& ledger) {
        if (since_) ledger.trial_failed(now - *since_);
        clear();
    }
    void run(Instant now) { since_ = since_.value_or(now); }

    /// A calm that is long past must not pay for a path that is bad now, so it keeps no more than its stake.
    void on_time(double q, const Ledger& ledger) { earned_ = std::min(earned_ + 1 - q, ledger.stake()); }
    /// The last of them was `sent` then.
    void missed(double q, Instant sent, std::int64_t misses, Ledger& ledger) {
        earned_ -= q * static_cast<double>(misses);
        if (earned_ >= 0) return;
        earned_ = 0;
        if (!since_ || sent <= *since_) return;
        ledger.trial_failed(sent - *since_);
        since_ = failed_at_ = sent;
    }

    bool passed(Lookout& lookout, const Ledger& ledger) const {
        return since_ && (earned_ >= ledger.stake() || lookout.passed(*since_ + ledger.trial()));
    }
    [[nodiscard]] double earned() const { return earned_; }
    [[nodiscard]] bool running() const { return since_.has_value(); }
    /// Whether it was misses that last made it start again.
    [[nodiscard]] bool failing() const { return since_ == failed_at_; }

private:
    std::optional<Instant> since_;
    Instant failed_at_ = long_ago;
    double earned_ = 0;
};

}  // namespace punctual::control
