#pragma once

#include "punctual/core/directory.hpp"

namespace punctual {

/// What the gateways and the mesh rely on. New lists must keep to wire/list_rules.hpp too.
bool makes_sense(const Directory& directory);

}  // namespace punctual
