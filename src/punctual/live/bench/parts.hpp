#pragma once

#include "punctual/live/bench/cluster.hpp"
#include "punctual/live/bench/fault_plan.hpp"
#include "punctual/live/bench/run_settings.hpp"

namespace punctual::live {

/// Every node has a process of its own in a plant of up to this many devices.
inline constexpr std::size_t most_unshared_devices = 1200;

/// Over how many loops to spread so many devices that share loops.
std::size_t device_loops(std::size_t devices);

/// For each node, whether `--without` names it. Throws BadInput for an unknown name.
std::vector<bool> started_elsewhere(const RunSettings& settings, const Directory& directory);

/// Shares a plant out among processes. The air is the first.
std::vector<Part> plan_parts(const RunSettings& settings, const StateFolder& state, const Directory& directory,
                             const Scenario& scenario, const FaultPlan& faults);

/// Its metrics are `rank` ports above the first gateway's.
Part gateway_part(const RunSettings& settings, const StateFolder& state, const std::string& name, std::size_t rank);

/// A process of its own for a device that is added to a running plant.
Part device_part(const StateFolder& state, const std::string& name);

/// Takes the devices that are not among `names` out of a part of devices. Returns whether any is left.
bool keep_devices(Part& part, const std::set<std::string>& names);

}  // namespace punctual::live
