#pragma once

#include "punctual/controller/gateway_links.hpp"

// Between a controller's own clock and the time of day that the gateways give their rows. Those with an optional result
// give nothing unless a prompt gateway has compared its clock with a peer's.
namespace punctual::control {

/// Any reading that is dated later was sent after this instant.
std::optional<UtcTime> latest_date(const GatewayLinks& gateways, Instant now, Instant at);
/// The gateways' clocks had passed this date by then.
std::optional<Instant> latest_instant(const GatewayLinks& gateways, Instant now, UtcTime date);
/// Of the dates that it may be now, the nearest to `assumed`, which so settles a tie between two gateways' clocks.
std::optional<UtcTime> present_date(const GatewayLinks& gateways, Instant now, UtcTime assumed);
/// The date for the row of a command that the present clock says was issued at `date`. Only a receipt that is dated
/// after a step of the clocks tells of its other date. So a command keeps to the old clock until all gateways have left
/// that.
UtcTime date_of_command(const GatewayLinks& gateways, Instant now, UtcTime date);
/// The lowest date that the clocks have shown since they first showed this one, by the steps that any gateway tells of.
UtcTime lowest_date_since(const GatewayLinks& gateways, UtcTime date);
/// The most by which two gateways' dates of one moment differ.
std::optional<Duration> dates_differ_by(const GatewayLinks& gateways, Instant now);

}  // namespace punctual::control
