#pragma once

#include "punctual/live/bench/run_log.hpp"
#include "punctual/live/bench/run_settings.hpp"

namespace punctual::live {

/// Starts a provisioned plant's processes, plays the scenario to its end or serves until a signal, and ends them all.
/// Throws std::runtime_error if a scenario is cut short, since there is then no result.
RunFigures run_processes(const RunSettings& settings, const StateFolder& state, const Plant& plant,
                         const Scenario& scenario, RunLog& log);

}  // namespace punctual::live
