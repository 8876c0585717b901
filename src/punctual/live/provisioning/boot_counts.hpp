#pragma once

#include <future>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// When a whole state folder is put back from a backup, the nodes' boot counters and the gateways' record of them go
// back together. So the counts of the nodes that run from it have a copy outside it. Neither call fails for want of it.
namespace punctual::live {

/// Raises each counter that is behind the copy, or may be, since the last run was killed. Call it just before these
/// nodes start.
void advance_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes);
/// Call it when they have stopped.
void note_boot_counts(const StateFolder& state, const std::vector<DeviceEntry>& nodes);

/// Keeps the copy up to date for as long as it lives.
class BootCountWatch {
public:
    BootCountWatch(const StateFolder& state, const std::vector<DeviceEntry>& nodes, Duration period = 1s);
    BootCountWatch(const BootCountWatch&) = delete;
    BootCountWatch& operator=(const BootCountWatch&) = delete;
    ~BootCountWatch() { ended_.set_value(); }

private:
    std::promise<void> ended_;
    std::future<void> watching_;
};

}  // namespace punctual::live
