#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// Moves an average over about `memory` towards a value that is `elapsed` newer. No one value counts for over half.
inline void follow_average(double& average, double value, Duration elapsed, Duration memory) {
    average += std::clamp(to_ms(elapsed) / to_ms(memory), 0.0, 0.5) * (value - average);
}

}  // namespace punctual::mesh
