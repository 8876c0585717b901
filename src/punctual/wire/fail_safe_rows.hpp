#pragma once

#include "punctual/core/fail_safe.hpp"
#include "punctual/wire/control.hpp"

// A stored row of a fail-safe action has the action's id for its serial, so that all copies of it are one. Its text is
// the valve's `next_serial`, and then its `since_start` in milliseconds, unless that is 0.
namespace punctual::wire {

/// The action happened between `at` and `uncertainty` later.
HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty);

/// Whether this action is a later one than `other`, which is of the same valve.
bool supersedes(const HistoryRow& action, const HistoryRow& other);

/// Whether a valve with this deadline can have obeyed the command, or given the receipt, only after the action.
bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline);

}  // namespace punctual::wire
