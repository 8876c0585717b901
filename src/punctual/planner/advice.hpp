#pragma once

#include <string>

#include "punctual/plant/scenario.hpp"
#include "punctual/report/flow_rows.hpp"

namespace punctual::planner {

/// A mark's reason for someone whose plant is not built yet. The controller's own may send an operator to check a
/// device, and in a simulation nothing is broken but what `scenario` breaks.
std::string planning_reason(const Plant& plant, const Scenario& scenario, const FlowSpec& flow,
                            const report::Change& mark);

}  // namespace punctual::planner
