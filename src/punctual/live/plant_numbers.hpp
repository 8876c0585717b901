#pragma once

#include "punctual/live/state_folder.hpp"
#include "punctual/plant/numbering.hpp"

// A state folder may have been put back from a backup, whole or in part. So its numbering has a copy outside it.
namespace punctual::live {

/// The newest numbering that this machine knows of. Throws BadInput if the folder has parts, and lacks a file that
/// they were made from.
Numbering known_numbering(const StateFolder& state);
void save_numbering(const StateFolder& state, const Numbering& numbering);

/// If `loaded` is an edit of the lists, first learns what controllers have changed from the gateways' stores that lie
/// in the state folder. Those gateways would ignore an edit with a lower version than theirs.
void catch_up_with_stores(const StateFolder& state, const Directory& loaded);

}  // namespace punctual::live
