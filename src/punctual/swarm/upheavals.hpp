#pragma once

#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Adds one to five upheavals of the gateways, some far apart and some overlapping: blackouts, restores, rollbacks, new
/// machines, and gateways that are renamed, removed, added or brought back. No gateway is spared as a witness. It may
/// lengthen the trial and add spare gateways to its plant, so call it last.
void draw_upheavals(Dice& dice, Trial& trial);

}  // namespace punctual::swarm
