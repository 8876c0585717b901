#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/scenario.hpp"

namespace punctual::live {

/// Serves as the air, from its folder, until it is told to finish. Of the scenario, it plays what happens on the air.
/// `socket_threads` move the hosts' messages; with none, the air sleeps between events. Default: by the plant's size.
void run_air(const Path& folder, Plant plant, const Scenario& scenario, std::optional<std::size_t> socket_threads);

}  // namespace punctual::live
