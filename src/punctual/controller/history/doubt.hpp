#pragma once

#include <map>

#include "punctual/controller/gateway_links.hpp"
#include "punctual/controller/history_gaps.hpp"

namespace punctual::control {

/// Whether that gateway may hold one of a row's two copies.
bool may_hold_copies(const Directory& directory, const GatewayLinks& gateways, Address gateway);

/// Why acknowledged rows may be missing from what these gateways have answered about that span.
std::vector<HistoryGap> gaps_in(const std::map<Address, wire::HistoryReply>& replies, wire::TimeSpan span,
                                const Directory& directory, const GatewayLinks& gateways);

}  // namespace punctual::control
