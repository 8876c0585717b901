#pragma once

#include "punctual/core/plant_keys.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// What a state folder knows of finished renewals. Gateways that run from it go back with it when it is restored, so
// that knowledge has a copy outside it. No call fails for want of the copy.
namespace punctual::live {

/// Writes the keys into the state folder, and into the copy, which only the state folder's plant key opens.
void record_keys(const StateFolder& state, const PlantKeys& keys);
/// The authorities before that generation are retired. The state's own ceases to trust them, and so do the gateways
/// that start from it.
void record_oldest_authority(const StateFolder& state, std::uint32_t generation);

/// Brings a restored state folder up to the copy, for when the gateways can't be asked. Throws BadInput if the folder's
/// own authority has been retired.
void recall_renewals(const StateFolder& state);

}  // namespace punctual::live
