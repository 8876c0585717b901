#include "punctual/bridge/write_dispatcher.hpp"

#include <algorithm>
#include <utility>

namespace punctual::bridge {
namespace {

/// A valve is given up this long after its watchdog must have fired.
constexpr Duration release_delay = 2s;

/// Any other valve stays closed. If open, it would be taken once its controller had gone, with nothing to send.
bool is_available(const FlowStatus& valve) { return valve.in_charge || valve.vacant; }

}  // namespace

std::string_view reason_of(Dispatch refusal) {
    if (refusal == Dispatch::late) return "the write has waited too long to get there within its deadline";
    if (refusal == Dispatch::taken) return "another controller has it, or this one has only just started";
    if (refusal == Dispatch::outdated) return "its row has changed since the write came";
    return "there is no way to it";
}

WriteDispatcher::WriteDispatcher(ControlPort& port) : port_(port) {
    port.subscribe(*this);
    WriteDispatcher::on_directory(port.directory());
}

void WriteDispatcher::on_directory(const Directory& directory) {
    std::map<FlowId, Valve> valves;
    for (const auto& [flow, listed] : formats_of(directory)) {
        if (listed.flow().direction == Direction::down) (valves[flow] = valves_[flow]).format = listed;
    }
    valves_ = std::move(valves);
}

void WriteDispatcher::on_command_result(const CommandResult& result) {
    if (result.outcome != CommandOutcome::confirmed && valves_.contains(result.flow))
        valves_.at(result.flow).writes.on_unconfirmed(result.issued);
}

void WriteDispatcher::on_charge(FlowId flow, bool in_charge) {
    if (in_charge || !valves_.contains(flow)) return;
    // Another controller may move it from now on, and only another write may take it back.
    valves_.at(flow).writes.on_unconfirmed(port_.now());
    if (!port_.status(flow).in_charge && holds_.erase(flow) > 0) port_.close(flow);
}

const PayloadFormat* WriteDispatcher::format(FlowId valve) const {
    const auto found = valves_.find(valve);
    return found != valves_.end() ? &found->second.format : nullptr;
}

bool WriteDispatcher::kept_up_since(FlowId valve, Instant confirmed, Instant now) const {
    return valves_.at(valve).writes.kept_up_since(confirmed, format(valve)->flow(), now);
}

Dispatch WriteDispatcher::command(const std::map<FlowId, Payload>& commands, const Reception& reception) {
    const Instant now = port_.now();
    const auto all = [&](const auto& holds) {
        return std::ranges::all_of(commands, [&](const auto& command) { return holds(command.first); });
    };
    const bool is_timely = all([&](FlowId valve) {
        return valves_.at(valve).writes.may_send(reception, format(valve)->flow(), now,
                                                 port_.status(valve).least_delay);
    });
    const bool are_available = all([this](FlowId valve) { return is_available(port_.status(valve)); });
    const bool are_reachable = all([this](FlowId valve) { return port_.status(valve).reachable; });
    const bool may_go = is_timely && are_available;
    const bool can_go = may_go && are_reachable;
    if (may_go && !can_go && std::ranges::any_of(port_.gateways(), &GatewayStatus::restarts)) return Dispatch::waits;
    bool in_charge = true;
    for (const auto& [valve, payload] : commands) {
        const FlowStatus status = port_.status(valve);
        const Instant until = now + format(valve)->watchdog() + release_delay;
        const bool repeated = std::exchange(valves_.at(valve).written_until, until) > now;
        // One refused write keeps the valve from nobody. Writes that go on keep a dead valve open, so that it is
        // marked.
        const bool is_dead = !status.reachable || status.least_delay >= format(valve)->flow().deadline;
        if (!can_go && !(repeated && is_dead && is_available(status))) continue;
        holds_[valve] = until;
        port_.open(valve);
        in_charge = in_charge && status.in_charge;
    }
    if (!can_go) return !is_timely ? Dispatch::late : are_reachable ? Dispatch::taken : Dispatch::unreachable;
    if (!in_charge) {
        for (const auto& [valve, payload] : commands) valves_.at(valve).writes.on_taking(now);
        return Dispatch::waits;
    }

    for (const auto& [valve, payload] : commands) {
        valves_.at(valve).writes.on_sent(reception, format(valve)->flow());
        port_.send_for(reception.caller, valve, payload, reception.earliest);
    }
    return Dispatch::sent;
}

void WriteDispatcher::release_idle_valves() {
    std::erase_if(holds_, [this](const auto& valve) {
        const auto& [flow, until] = valve;
        if (!valves_.contains(flow)) return true;
        if (port_.now() < until && is_available(port_.status(flow))) return false;
        port_.close(flow);
        return true;
    });
}

}  // namespace punctual::bridge
