#pragma once

#include "punctual/live/provisioning/state_folder.hpp"

// Which plant's folder a state folder was last run or provisioned from.
namespace punctual::live {

void note_origin(const StateFolder& state, const Path& plant_folder);
/// Empty if none was noted.
[[nodiscard]] Path origin_of(const StateFolder& state);
[[nodiscard]] bool has_origin(const StateFolder& state, const Path& plant_folder);

}  // namespace punctual::live
