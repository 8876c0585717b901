#pragma once

#include <optional>

#include "punctual/mesh/plan/plan.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::mesh {

/// A node's plan as it goes over the air. Times and channels are exact; chances and `onward` are rounded.
Buffer encode_plan(const NodePlan& plan, const Timing& timing);

/// Nothing if it is malformed, or asks for a radio, channel or tick that the node does not have.
std::optional<NodePlan> decode_plan(ByteView bytes, Address node, std::size_t radios, const Hardware& hardware);

}  // namespace punctual::mesh
