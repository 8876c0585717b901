#pragma once

#include <cstdint>
#include <vector>

#include "punctual/core/ids.hpp"

namespace punctual {

enum class FlowState : std::uint8_t { pending, admitted, degraded, refused, closed };

/// What a gateway leaves with a device as proof of how far the stores had come. See gateway/device_witnesses.hpp.
using Keepsake = std::vector<std::uint8_t>;
inline constexpr std::size_t keepsake_bytes = 60;

/// A controller's word on a flow, for the gateway or device where its messages enter the mesh.
/// The default is what a flow has while nothing is said of it.
struct Grant {
    FlowId flow{};
    FlowState state = FlowState::pending;
    /// It is neither promised nor on trial, so it may use only air that no other flow needs.
    bool spare = false;
    Keepsake keepsake;  ///< Empty, unless the gateway sends one along.

    bool operator==(const Grant&) const = default;
};

}  // namespace punctual
