#pragma once

#include "punctual/report/breaches.hpp"
#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/state_log.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Whether a rule of the audit holds for a flow of a trial. That depends on the faults alone, never on what came of
/// them.
bool applies(report::Rule rule, std::string_view name, const Trial& trial);

/// A sensor that breaks its declared rate while it can't be heard spends any budget before a controller could know.
/// So while a fault holds and none of the excess has arrived, for 2 s at most, its window counts one miss for each
/// declared period. True if the window then holds.
bool overdrawn_only_by_its_excess(const Trial& trial, std::string_view name, const Ledger& ledger,
                                  const StateLog& states);

/// The end of the last fault of a gateway, a controller or the wires.
TrueTime wired_side_is_whole(const Trial& trial);

}  // namespace punctual::swarm
