#pragma once

#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/mesh/root_carrier.hpp"

// The planned mesh. Each carrier joins three parts: the data plane, joining, and the management of plans.
namespace punctual::mesh {

std::unique_ptr<Carrier> make_planned_carrier(Instant now, const CarrierPorts& ports);
std::unique_ptr<RootCarrier> make_planned_root_carrier(Instant now, const RootCarrierPorts& ports);

/// A frame's messages, for an observer that has no keys. False unless it is a well-formed data frame.
bool read_planned_messages(const Frame& frame, MessageList& list);

}  // namespace punctual::mesh
