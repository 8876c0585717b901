#pragma once

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

/// Commands a valve to stay where it stands. A client that has ousted a controller does so in every period until it
/// sends its own command, or the watchdog would fire. Sends nothing unless it has the valve and knows its position.
inline std::optional<CommandId> repeat_position(ControlPort& port, FlowId flow) {
    const FlowStatus valve = port.status(flow);
    if (!valve.in_charge || !valve.last_confirmed) return std::nullopt;
    const PayloadFormat format = format_of(port.directory(), flow);
    const Payload& position = valve.last_confirmed->payload;
    if (position.size() != format.flow().payload_bytes || !format.refusal(position).empty()) return std::nullopt;
    return port.send(flow, position, port.now());
}

}  // namespace punctual::client
