#pragma once

#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/root_carrier.hpp"

// All that the rest of the program sees of the mesh that routes by local rules.
namespace punctual::mesh::old {

/// Of its routers. The first is the default.
std::vector<std::string_view> names();
std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports);
std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports);
bool read_messages(const Frame& frame, MessageList& list);

}  // namespace punctual::mesh::old
