#pragma once

#include <cstdint>
#include <optional>

#include "punctual/core/fail_safe.hpp"

namespace punctual {

enum class FlowState : std::uint8_t { pending, admitted, degraded, refused, closed };

/// A controller's word on a flow, for the gateway or device where its messages enter the mesh.
/// The default is what a flow has while nothing is said of it.
struct Grant {
    FlowId flow{};
    FlowState state = FlowState::pending;
    /// It is neither promised nor on trial, so it may use only air that no other flow needs.
    bool spare = false;
    /// Only from a gateway to a valve.
    std::optional<FailSafeAnswer> stored;

    bool operator==(const Grant&) const = default;
};

}  // namespace punctual
