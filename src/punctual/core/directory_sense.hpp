#pragma once

#include "punctual/core/directory.hpp"

namespace punctual {

/// What the gateways and the mesh rely on. The plant's loader checks much more, and says what is wrong.
bool makes_sense(const Directory& directory);

}  // namespace punctual
