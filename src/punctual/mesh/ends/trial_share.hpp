#pragma once

#include <cstddef>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// A trial is given air like a promise, but no more than this share of a radio's time. A flow that asks for more would
/// cost others their promises, so it has to prove itself in spare room.
inline constexpr double most_for_a_trial = 0.15;
/// A few trials that take more can overload a path together, so they rank below admitted flows.
inline constexpr double most_for_a_trial_in_rank = 0.02;

/// What a usual message takes of a frame.
inline Duration air_of(std::size_t payload_bytes) {
    constexpr Duration byte_time = 32us;
    constexpr std::size_t header_bytes = 10;
    return byte_time * static_cast<int>(payload_bytes + header_bytes);
}

}  // namespace punctual::mesh
