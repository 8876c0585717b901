#pragma once

#include "punctual/mesh/join/join_state.hpp"

namespace punctual::mesh {

/// A moment at which a neighbour of the plan opens a receive window. Its home channel may be one on which the link is
/// poor, for seconds, and a busy relay is seldom there. A window is on a good channel, and sure to be open.
struct PlannedOpening {
    std::size_t radio = 0;
    Address far_address{};
    Channel channel = 11;
    Instant first_bit;
};

/// The next that a frame can still be ordered for, among those that leave it the most room.
/// Nothing if the plan has no window of this neighbour's. A call, for which `body_bytes` is 0, then tries an
/// appointment.
std::optional<PlannedOpening> next_opening(const JoinState& state, Instant now, Address neighbour,
                                           std::size_t body_bytes);

/// One of the windows that a parcel names for its next hop. They take turns.
std::optional<PlannedOpening> named_opening(const JoinState& state, Instant now, const Parcel& parcel, int tries);

}  // namespace punctual::mesh
