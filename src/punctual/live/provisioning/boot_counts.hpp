#pragma once

#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// When a whole state folder is put back from a backup, the nodes' boot counters and the gateways' record of them go
// back together. So the counts of the nodes that run from it have a copy outside it. No call fails for want of it.
namespace punctual::live {

/// Raises each counter that is behind the copy, or may be, since the last run was killed. Call it just before these
/// nodes start.
void advance_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes);
/// Call it when they have stopped.
void note_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes);
/// Call it often while they run. Returns false if it has failed.
bool follow_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes, bool tells_of_failure);

}  // namespace punctual::live
