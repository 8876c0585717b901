#pragma once

#include <deque>
#include <map>

#include "punctual/controller/status.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::control {

/// Follows one valve's fail-safe actions and receipts, to tell of each action once and to know whether it still holds.
class FailSafeWatch {
public:
    /// Takes a stored action. Returns false if it is known already: a valve repeats its reports, to any gateway.
    bool on_action(Instant now, const wire::HistoryRow& action);
    /// `receipt` needs only its serial and times. It was given no sooner than `given_after`, by this clock.
    void on_receipt(const wire::HistoryRow& receipt, Instant given_after);
    /// The last action, unless the valve has obeyed a command since.
    [[nodiscard]] std::optional<FailSafe> in_force(Duration deadline) const;

private:
    std::deque<Serial> known_;  ///< The ids of the last few actions.
    std::optional<wire::HistoryRow> action_;
    Instant action_heard_;
    std::optional<wire::HistoryRow> receipt_;
    Instant receipt_given_after_ = Instant::min();
};

/// A stored action as applications see it.
FailSafe fail_safe_of(const wire::HistoryRow& action);

}  // namespace punctual::control
