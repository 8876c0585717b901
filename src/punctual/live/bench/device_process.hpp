#pragma once

#include <vector>

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// Runs these devices from when `punctual run` gives them power until it says to finish.
void run_supervised_devices(const StateFolder& state, const std::vector<std::string>& names);

/// Runs these `.device` files' devices with stand-in applications, until a signal. They follow changes of the
/// files within a second.
void run_devices(net::Loop& loop, const std::vector<Path>& setup_files, const net::Connector& air);

}  // namespace punctual::live
