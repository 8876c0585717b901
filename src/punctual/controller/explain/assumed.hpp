#pragma once

#include "punctual/controller/status.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// For a flow that would have the budget to be admitted, but for this many misses that were only assumed. Nothing is
/// known to be wrong with its path, so the reason blames no device. Give 0 once they have been given back.
void explain_assumed_misses(FlowStatus& status, Direction direction, int assumed);

}  // namespace punctual::control
