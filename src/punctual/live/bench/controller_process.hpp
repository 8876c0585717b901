#pragma once

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/scenario.hpp"

namespace punctual::live {

/// Plays the scenario's controller for `punctual run`, and writes its rows of the record.
void play_controller(const StateFolder& state, const Plant& plant, const Scenario& scenario);

}  // namespace punctual::live
