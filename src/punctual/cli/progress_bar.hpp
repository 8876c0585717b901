#pragma once

#include <string_view>

namespace punctual::cli {

/// Draws a bar by `sim::show_progress_line`, and wipes it when `done` reaches 1.
void show_progress(std::string_view label, double done);

}  // namespace punctual::cli
