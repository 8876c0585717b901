#pragma once

#include <vector>

#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// Runs these `.device` files' devices with stand-in applications, with no supervisor, until a signal. They follow
/// changes of the files within a second.
void run_devices(const std::vector<Path>& setup_files, const client::Access& access);

}  // namespace punctual::live
