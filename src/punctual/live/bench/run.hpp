#pragma once

#include "punctual/live/bench/run_settings.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/report/recorder.hpp"

namespace punctual::live {

/// All of `punctual run`: makes the keys, runs the processes, and judges what they did. Throws BadInput.
/// Without a scenario there is nothing to judge, and the report only says what was carried.
Report run_plant(const RunSettings& settings, Plant plant, const Scenario& scenario);

/// What shows that `run_plant` would start a twin of a plant that is deployed, and so refuses. Empty if nothing does.
std::string runs_elsewhere(const RunSettings& settings, const StateFolder& state, const Directory& directory);

}  // namespace punctual::live
