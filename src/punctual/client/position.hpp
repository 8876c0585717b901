#pragma once

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

/// Commands a valve to stay where it stands, for a client that has ousted a controller and can't send its own command
/// yet. The watchdog would fire otherwise.
class PositionKeeper {
public:
    /// `poll` must be called at least this often.
    static constexpr Duration longest_gap = 20ms;

    /// Sends nothing unless the client has the valve and is sure of its position, and at most one command a period.
    std::optional<CommandId> poll(ControlPort& port, FlowId flow) {
        const FlowStatus valve = port.status(flow);
        if (!valve.can_command() || !valve.last_confirmed) return std::nullopt;
        const PayloadFormat format = format_of(port.directory(), flow);
        const FlowSpec& spec = format.flow();
        const Instant now = port.now();
        if (now < repeated_at_ + spec.period) return std::nullopt;
        const bool goes_on = now <= repeated_at_ + 2 * (spec.period + longest_gap);
        if (!goes_on && now < valve.last_confirmed->obeyed + wait(spec, valve.watchdog.value_or(format.watchdog())))
            return std::nullopt;
        const Payload& position = valve.last_confirmed->payload;
        if (position.size() != spec.payload_bytes || !format.refusal(position).empty()) return std::nullopt;
        repeated_at_ = now;
        return port.send(flow, position, now);
    }

private:
    /// The first repeat is as late as it can be, since news of a later command or of a restart may be on its way.
    static Duration wait(const FlowSpec& spec, Duration watchdog) {
        constexpr Duration time_for_more_tries = 3s;
        const Duration last_chance = watchdog - spec.deadline - longest_gap;
        const Duration next_receipt = spec.period + 1s;
        return std::max(
            {std::min(next_receipt, last_chance), last_chance - time_for_more_tries, spec.period + spec.deadline / 2});
    }

    Instant repeated_at_ = Instant::min();
};

}  // namespace punctual::client
