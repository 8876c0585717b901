#pragma once

#include "punctual/swarm/dice.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Gives some trials conditions that last, where faults come and go: loss near what a flow's q allows, links that
/// worsen slowly, noise that starts late, and flows that are too heavy to admit. Returns whether it gave any.
bool draw_hardships(Dice& dice, Trial& trial);

}  // namespace punctual::swarm
