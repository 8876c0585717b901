#pragma once

#include "punctual/client/access.hpp"
#include "punctual/live/gateway/gateway_process.hpp"

// What a running gateway and the program that is to take over from it know of each other. The gateway leaves its
// versions and its address in its environment, and starts that program with `check_option` before it gives way.
namespace punctual::live {

/// For a gateway that starts, before it has other threads. Returns the settings with the addresses to listen on as
/// numbers, so that no name server is asked once its deputy has gone. Throws std::runtime_error.
GatewaySettings introduce_gateway(GatewaySettings settings, const net::Endpoint& own_address);

/// Whether a running gateway has started this program. Ask before `introduce_gateway`.
bool has_predecessor();

/// For the program that a gateway tries. Throws if it could not carry on from that gateway in the running plant.
void check_takeover(const GatewaySettings& settings, const net::Endpoint& own_address,
                    const net::Credential& credential);

}  // namespace punctual::live
