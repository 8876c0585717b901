#pragma once

#include <vector>

#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Runs these devices from when `punctual run` gives them power until it says to finish.
void run_supervised_devices(const StateFolder& state, const std::vector<std::string>& names);

}  // namespace punctual::live
