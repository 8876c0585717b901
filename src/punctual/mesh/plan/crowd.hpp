#pragma once

namespace punctual::mesh {

/// So many nodes in earshot, for each channel, can all retry at once, and most tries still succeed.
inline constexpr double harmless_crowd = 4;

}  // namespace punctual::mesh
