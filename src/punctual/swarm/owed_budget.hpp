#pragma once

#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/state_log.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

inline constexpr Duration notice = 2s;
inline constexpr std::int64_t window_messages = 2000;

std::int64_t miss_budget(const FlowSpec& flow);

/// Whether the scenario's controller was handed the reading, or had the command's receipt in time.
bool on_time(const FlowSpec& flow, const Ledger::Message& message);

/// Whether a flow has the budget for another outage at `now` (docs/promises.md), even if its controller has been as
/// careful as it may be. `inherited` is what the standby was told, if the primary has had to take on its sensors'
/// accounts.
bool has_budget_left(const Trial& trial, const FlowSpec& flow, const Ledger& ledger, const StateLog& states,
                     TrueTime now, const StateLog* inherited = nullptr);

/// Whether a valve's commands that awaited receipts at `now`, all of them on time in the end, outnumbered what its
/// earlier misses had left of its budget. No controller can tell those from misses, so it has to mark the valve.
bool outruns_what_is_left(const Trial& trial, const FlowSpec& flow, const Ledger& ledger, const StateLog& states,
                          TrueTime now);

}  // namespace punctual::swarm
