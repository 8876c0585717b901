#pragma once

#include <map>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Whether that gateway may hold one of a row's two copies.
bool may_hold_copies(const Directory& directory, const GatewayLinks& gateways, Address gateway);

/// Why acknowledged rows may be missing from what these gateways have answered. Empty if none is.
std::string doubt_about(const std::map<Address, wire::HistoryReply>& replies, const Directory& directory,
                        const GatewayLinks& gateways);

}  // namespace punctual::control
