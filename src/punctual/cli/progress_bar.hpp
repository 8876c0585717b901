#pragma once

#include <string_view>

namespace punctual::cli {

/// Draws one line on standard error if that is a terminal, and wipes it when `done` reaches 1.
void show_progress(std::string_view label, double done);

}  // namespace punctual::cli
