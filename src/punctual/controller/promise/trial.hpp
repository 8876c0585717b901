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
    void run(Instant now) {
        if (!since_) since_ = began_ = served_from_ = now;
    }

    /// A calm that is long past must not pay for a path that is bad now, so it keeps no more than its stake.
    void on_time(double q, const Ledger& ledger) { earned_ = std::min(earned_ + 1 - q, ledger.stake()); }
    /// The last of them was `sent` then.
    void missed(double q, Instant sent, std::int64_t misses, const Ledger& ledger) {
        earned_ -= q * static_cast<double>(misses);
        if (earned_ >= 0) return;
        earned_ = 0;
        if (!since_ || sent <= *since_) return;
        since_ = failed_at_ = sent;
        if (sent >= served_from_ + time_to_serve) served_from_ = sent + ledger.trial();
    }

    bool passed(Lookout& lookout, const Ledger& ledger) const {
        return since_ && (ledger.is_paid_by(earned_) || lookout.passed(ledger.trial_ends(began_, *since_)));
    }
    /// A trial is given air like a promise. One that fails all the same then goes on for its length in spare room, so
    /// a hopeless flow takes ever less from the others, and one that only lacked room gets its turn.
    bool resting(Lookout& lookout) const { return !lookout.passed(served_from_); }
    [[nodiscard]] double earned() const { return earned_; }
    [[nodiscard]] bool running() const { return since_.has_value(); }
    /// Whether it was misses that last made it start again.
    [[nodiscard]] bool failing() const { return since_ == failed_at_; }

private:
    /// For a grant to reach the device, and take effect.
    static constexpr Duration time_to_serve = 1s;

    std::optional<Instant> since_;
    Instant began_;
    Instant served_from_ = long_ago;
    Instant failed_at_ = long_ago;
    double earned_ = 0;
};

}  // namespace punctual::control
