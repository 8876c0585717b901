#pragma once

#include <optional>

#include "punctual/core/ids.hpp"

namespace punctual::mesh {

/// What a gateway's acknowledgement tells a relay whose merged tag did not fit.
struct Objection {
    Address relay{};
    /// The flow to blame, once single tags have shown it. Without one, it asks for single tags.
    std::optional<FlowId> flow;

    bool operator==(const Objection&) const = default;
};

}  // namespace punctual::mesh
