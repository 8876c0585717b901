#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

// The plan of a gateway that polls. Its children's spans overlap. Its neighbours open their windows at the same ticks
// and on the same channels, so that a frame of commands for one can poll another.
namespace punctual::mesh::scheduler {

/// Gives each of the gateway's children a span, as long as its own children leave it time for.
void place_spans(Draft& draft, RadioIndex gateway);
/// For a patch: gives a gateway's new child a span, in the longest time that it has free.
void add_span(Draft& draft, RadioIndex child);
/// If the link is from a gateway that polls, it gets a window at each poll's tick at which its neighbour needs one.
void place_poll_windows(Draft& draft, DraftLink& link);

}  // namespace punctual::mesh::scheduler
