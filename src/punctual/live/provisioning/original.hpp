#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

// A rehearsal on a copy of a state folder leaves the same files as a plant that has moved there. Only the operator
// knows which it is, and says so: with a `drill` file in the copy, or by renaming or deleting the original. A record
// under `state_home` has the path of the original, so that a copy can ask before it renews anything.
namespace punctual::live {

/// The kinds of `outside_copy` that a rehearsal must not write.
inline constexpr std::string_view renewals_kind = "renewals";
inline constexpr std::string_view notes_kind = "notes";

/// The plant's own state folder, if this is a copy of it and no drill. If none is in place, this one becomes it.
std::optional<StateFolder> find_original(const StateFolder& state);

/// Throws BadInput if the folder is such a copy, unless the gateways that it reaches are the original's.
void refuse_undeclared_copy(const StateFolder& state);

}  // namespace punctual::live
