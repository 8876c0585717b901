#pragma once

#include <span>

#include "punctual/sim/simulation.hpp"

namespace punctual::sim {

/// Runs the simulations of one air until `end`. If standard error is a terminal, one line there shows how far it has
/// come.
void run_with_progress(std::span<Simulation* const> areas, TrueTime end);

}  // namespace punctual::sim
