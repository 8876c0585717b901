#pragma once

#include "punctual/controller/gateway_links.hpp"

// An exposure's end is a date, and a miss is given back for each reading that was sent after it. These allow for steps
// of the gateways' clocks. The date was worked out from those clocks at most `reach` before or after the end itself.
namespace punctual::control {

/// A reading of the exposure's serials that is dated later than the result was sent after it had `ended`.
UtcTime despite_steps(const GatewayLinks& gateways, UtcTime ended, Duration reach);
/// The latest that the end can be by the clocks as they now run.
UtcTime by_present_clocks(const GatewayLinks& gateways, UtcTime ended, Duration reach);

}  // namespace punctual::control
