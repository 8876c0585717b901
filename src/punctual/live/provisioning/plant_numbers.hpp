#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/numbering.hpp"

// A state folder may have been put back from a backup, whole or in part. So its numbering has a copy outside it.
namespace punctual::live {

/// The newest numbering that this machine knows of. Throws BadInput if the folder has parts, and lacks a file that
/// they were made from.
Numbering known_numbering(const StateFolder& state);
/// The newest lists that the plant itself has had. Those of `known_numbering` may be a rehearsal's.
Directory plants_own_lists(const StateFolder& state);
void save_numbering(const StateFolder& state, const Numbering& numbering);

}  // namespace punctual::live
