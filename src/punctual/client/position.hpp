#pragma once

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

/// Commands a valve to stay where it stands. A client that has ousted a controller calls this in every period until
/// it sends its own command, or the watchdog would fire. Sends nothing unless it has the valve and is sure of its
/// position.
inline std::optional<CommandId> repeat_position(ControlPort& port, FlowId flow) {
    const FlowStatus valve = port.status(flow);
    if (!valve.in_charge || !valve.last_confirmed) return std::nullopt;
    const PayloadFormat format = format_of(port.directory(), flow);
    const FlowSpec& spec = format.flow();
    const Duration age = port.now() - valve.last_confirmed->obeyed;
    // Until then, the receipt of a later command may be on its way. A short watchdog can't wait for that.
    const Duration watchdog = valve.watchdog.value_or(format.watchdog());
    const Duration settled = std::min<Duration>(spec.period + 1s, watchdog - spec.deadline - spec.period);
    // A valve that nobody keeps commanding may have restarted since. A slow one's watchdog outlasts an admission.
    if (age < settled || age > std::min<Duration>(default_watchdog(spec), 5s)) return std::nullopt;
    const Payload& position = valve.last_confirmed->payload;
    if (position.size() != spec.payload_bytes || !format.refusal(position).empty()) return std::nullopt;
    return port.send(flow, position, port.now());
}

}  // namespace punctual::client
