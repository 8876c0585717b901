#pragma once

#include "punctual/controller/gateway_links.hpp"

// Between a controller's own clock and the time of day that the gateways give their rows. All give nothing unless a
// prompt gateway has compared its clock with a peer's.
namespace punctual::control {

/// Any reading that is dated later was sent after this instant.
std::optional<UtcTime> latest_date(const GatewayLinks& gateways, Instant now, Instant at);
/// The gateways' clocks had passed this date by then.
std::optional<Instant> latest_instant(const GatewayLinks& gateways, Instant now, UtcTime date);
/// Of the dates that it may be now, the nearest to `assumed`, which so settles a tie between two gateways' clocks.
std::optional<UtcTime> present_date(const GatewayLinks& gateways, Instant now, UtcTime assumed);
/// The most by which two gateways' dates of one moment differ.
std::optional<Duration> dates_differ_by(const GatewayLinks& gateways, Instant now);

}  // namespace punctual::control
