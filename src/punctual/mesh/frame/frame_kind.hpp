#pragma once

#include <cstdint>
#include <optional>

#include "punctual/mesh/frame/bits.hpp"

namespace punctual::mesh {

/// Every tag covers this, so that nodes of two versions don't hear each other.
inline constexpr std::uint8_t air_version = 8;

/// The first field of every frame's body.
enum class FrameKind : std::uint8_t {
    data,     ///< In a planned slot, under the hop key.
    clock,    ///< The answer to a data frame that asks for its receiver's clock, under the hop key. Or a `Poll`.
    beacon,   ///< Network time and the survey, under the join key.
    joining,  ///< Whatever else goes without a plan, under the join key: calls for a beacon, and parcels.
};
inline constexpr std::size_t frame_kind_bits = 2;

inline std::optional<FrameKind> kind_of(const Frame& frame) {
    if (frame.body.empty()) return std::nullopt;
    return static_cast<FrameKind>(low_bits(frame.body.front(), frame_kind_bits));
}

}  // namespace punctual::mesh
