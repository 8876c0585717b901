#pragma once

#include "punctual/core/bytes.hpp"

namespace punctual::mesh {

/// What a piece of the input is for. A piece is its step, a node, a sender, a length, and that many bytes.
enum class JoinStep : std::uint8_t {
    frame,           ///< A body, which is given a right tag.
    beacon_in_time,  ///< The same, but a beacon is first given the node's own epoch and about its time.
    from_peer,
    resume,
    wait,
    restart,
    plan,
    count
};

struct JoinTally {
    int well_formed = 0;  ///< Frames.
    int arrivals = 0;
};

/// Runs a small plant on the air, and gives its nodes the pieces. Throws if one of them breaks a contract.
JoinTally feed_join_input(ByteView input);

}  // namespace punctual::mesh
