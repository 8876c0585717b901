#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Adds the windows that a link lacks: spread over the cycle and over its good channels,
/// where they collide least. It gets fewer than it wants if the rest would be useless.
void place_windows(Draft& draft, DraftLink& link);

/// Whether one of a link's slots has room for a frame with `bits`.
bool has_room(const Draft& draft, const DraftLink& link, int bits);

}  // namespace punctual::mesh::scheduler
