#pragma once

#include "punctual/controller/gateway_status.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/record/rows.hpp"

namespace punctual {

/// The row borrows from `status`.
inline StatusRow status_row(const FlowStatus& status, TrueTime at) {
    const std::string_view cause = status.cause == Cause::none ? "" : name(status.cause);
    return {status.flow, at, name(status.state), status.reason, cause, status.blame};
}

/// Likewise.
inline GatewayRow gateway_row(const GatewayStatus& status, TrueTime at) {
    return {status.gateway, at, name(status.state), status.reason};
}

inline PathRow path_row(const FlowStatus& status, TrueTime at) {
    return {status.flow,
            at,
            status.bound,
            status.chebyshev_bound,
            status.hops,
            status.parent,
            static_cast<std::int16_t>(status.budget_left)};
}

}  // namespace punctual
