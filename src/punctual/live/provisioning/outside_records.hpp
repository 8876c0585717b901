#pragma once

#include <vector>

#include "punctual/live/provisioning/state_folder.hpp"

// A state folder's changes are recorded under `state_home`, so that a backup of it can catch up. A copy at another path
// may be a rehearsal, whose keys must not reach the original. So each path has records of its own. A folder follows
// those of the other paths too, except of one that it has ever found to be younger than itself.
namespace punctual::live {

/// As `outside_copy`, for this path alone.
std::optional<Path> own_record(const StateFolder& state, std::string_view kind, std::string_view extension);
/// All that exist and that the folder follows, with the one that releases up to 0.3.0 kept for every path.
std::vector<Path> followed_records(const StateFolder& state, std::string_view kind, std::string_view extension);
/// With those of its copies. The plant may have run from one, so what it has revoked or numbered still counts.
std::vector<Path> all_records(const StateFolder& state, std::string_view kind, std::string_view extension);

}  // namespace punctual::live
