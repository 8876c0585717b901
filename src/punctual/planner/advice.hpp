#pragma once

#include <string>

#include "punctual/planner/trial.hpp"

namespace punctual::planner {

/// Its state, where it has no cause.
std::string_view cause_of(const report::Change& change);

/// A clause to end a trial's totals with. Empty if every promise was kept.
std::string_view breach_text(const Trial& trial);

/// A mark's reason for someone whose plant is not built yet. The controller's own may send an operator to check a
/// device, and in a simulation nothing is broken but what `scenario` breaks.
std::string planning_reason(const Plant& plant, const Scenario& scenario, const FlowSpec& flow,
                            const report::Change& mark);

}  // namespace punctual::planner
