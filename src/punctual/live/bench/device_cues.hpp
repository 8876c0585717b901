#pragma once

#include "punctual/live/process/orders.hpp"

// A device's process gets only its own share of a scenario, so that it stays small however large the plant is.
namespace punctual::live {

/// One list for each of `directory.devices`.
std::vector<std::vector<Cue>> cues_by_device(const Directory& directory, const Scenario& scenario);

/// The same timetables as the whole scenario gives, for a directory of just that device and its flows.
Scenario scenario_from(const std::vector<Cue>& cues, Duration duration);

}  // namespace punctual::live
