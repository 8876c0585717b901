#pragma once

#include "punctual/controller/history.hpp"

// What stored rows mean, for both ways of reading them: a query of one flow, and a scan of many.
namespace punctual::control {

/// From a receipt until its command has a row, if its issuer or the gateway that carried it lives.
inline constexpr Duration writing_time = 2s;

/// The flows of commands, removed ones too.
NumberSet valves_of(const Directory& directory);

/// Of the rows with one serial, the commands from `from` and before `to`. A gateway's row stands in for the issuer's.
/// So does a receipt from before `settled`, by when either would have been stored.
std::vector<HistoryRow> commands_among(std::vector<HistoryRow> rows, UtcTime from, UtcTime to, UtcTime settled);

/// Each gateway writes that a controller has fallen silent, for every flow that it had ever admitted. That is news only
/// once, and only for a flow that was admitted until then.
bool is_needless_silence(const HistoryRow& change, const HistoryRow& before);

/// A change's serial is its date, unless the clocks had been set back behind earlier changes. It then shows which date
/// the change came after. Otherwise, and for a row that is no change of state, this is UtcTime::min().
UtcTime date_passed_by(const HistoryRow& change);

}  // namespace punctual::control
