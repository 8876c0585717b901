#pragma once

#include <span>
#include <string_view>

#include "punctual/sim/simulation.hpp"

namespace punctual::sim {

/// Says on standard error how far the program's work has come, and may be called at any rate. A terminal gets one line
/// that changes. A log gets a line once the program has run for 2 s, and then one every 10 s.
void show_progress_line(std::string_view text);
/// Takes a terminal's line away.
void wipe_progress_line();

/// Runs the simulations of one air until `end`, and shows how far they have come.
void run_with_progress(std::span<Simulation* const> areas, TrueTime end);

}  // namespace punctual::sim
