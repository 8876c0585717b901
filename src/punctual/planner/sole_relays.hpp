#pragma once

#include "punctual/plant/plant.hpp"

namespace punctual::planner {

/// Throws BadInput for each device that is the only way to more than it has routes or memory for.
void check_sole_relays(const Plant& plant);

}  // namespace punctual::planner
