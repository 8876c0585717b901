#pragma once

#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Only seeds from here on draw old files, so that the trials which tests and the journal name stay as they are.
inline constexpr std::uint64_t first_seed_with_old_files = 2'000'000;

/// Gives some devices files from before a change of their flows' deadlines, q or, for sensors, units.
void draw_old_files(Dice& dice, Trial& trial);

}  // namespace punctual::swarm
