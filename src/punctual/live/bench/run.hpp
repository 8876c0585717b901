#pragma once

#include "punctual/live/bench/run_settings.hpp"
#include "punctual/report/recorder.hpp"

namespace punctual::live {

/// All of `punctual run`: makes the keys, runs the processes, and judges what they did. Throws BadInput.
/// Without a scenario there is nothing to judge, and the report only says what was carried.
Report run_plant(const RunSettings& settings, Plant plant, const Scenario& scenario);

}  // namespace punctual::live
