#pragma once

#include <string>
#include <string_view>
#include <thread>

#include "punctual/plant/plant.hpp"

namespace punctual::cli {

/// Draws a bar by `sim::show_progress_line`, and wipes it when `done` reaches 1.
void show_progress(std::string_view label, double done);

/// For a step that can't tell how far it has come. While this lives, a line of progress gives the label and the
/// seconds.
class Busy {
public:
    explicit Busy(std::string label);
    /// For a step that only a large plant makes long. Others show nothing, even on a busy machine.
    Busy(std::string label, const Plant& plant);

private:
    std::jthread ticker_;
};

}  // namespace punctual::cli
