#include "punctual/client/valve_guard.hpp"

namespace punctual::client {

bool ValveGuard::accepts(FlowId flow, const Payload& payload) {
    return formats_.at(flow).refusal(payload).empty() && application_.accepts(flow, payload);
}

void ValveGuard::on_watchdog(Instant now, FlowId flow) {
    // The application may change its flows when it is called.
    const std::optional<Payload> fail_safe = formats_.at(flow).fail_safe();
    application_.on_watchdog(now, flow);
    if (fail_safe) application_.on_fail_safe(now, flow, *fail_safe);
}

}  // namespace punctual::client
