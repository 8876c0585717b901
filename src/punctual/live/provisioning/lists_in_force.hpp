#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// A state folder's newest lists may be an edit that was provisioned and never deployed. So it also records the newest
// that a gateway was seen to have, which are the only ones that restored gateways are given unasked.
namespace punctual::live {

/// Their version is 0 if there is no record.
Directory lists_seen_in_force(const StateFolder& state);
/// A failure to write is only logged, since the lack of a record errs on the safe side.
void note_in_force(const StateFolder& state, const Directory& lists);

/// For the operator, if the state folder has lists that are newer than both those `seen` in force and a restored
/// gateway's own. Nothing then shows whether they were deployed. Otherwise it is empty.
std::string doubt_about_lists(const StateFolder& state, const Directory& seen, std::uint64_t gateways_version);

}  // namespace punctual::live
