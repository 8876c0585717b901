#pragma once

#include "punctual/core/fail_safe.hpp"
#include "punctual/wire/control.hpp"

// A stored row of a fail-safe action has the action's id for its serial, so that all copies of it are one. Its text is
// the valve's `next_serial`, and then its `since_start` in milliseconds, which rows of 0.4.0 lack.
namespace punctual::wire {

/// The action happened between `at` and `uncertainty` later.
HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty);

/// Whether this action is a later one than `other`, which is of the same valve.
bool supersedes(const HistoryRow& action, const HistoryRow& other);

/// If the row tells exactly: the valve obeyed lower serials only before the action, and all others only after it.
std::optional<Serial> dividing_serial(const HistoryRow& action);

/// Whether a valve with this deadline can have obeyed the command, or given the receipt, only after the action.
bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline);

}  // namespace punctual::wire
