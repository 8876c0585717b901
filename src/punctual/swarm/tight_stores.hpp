#pragma once

#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// Only seeds from here on draw tight stores, so that the trials which tests and the journal name stay as they are.
inline constexpr std::uint64_t first_seed_with_tight_stores = 3'000'000;

/// Gives the gateways a limit of size within which every row fits once it is packed, so no row may go for it. If no
/// disk is lost, reads may also fail for a while.
void draw_tight_stores(Dice& dice, Trial& trial);

}  // namespace punctual::swarm
