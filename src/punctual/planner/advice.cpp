#include "punctual/planner/advice.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/planner/excerpt.hpp"

namespace punctual::planner {

std::string_view cause_of(const report::Change& change) {
    return change.cause.empty() ? change.state_text : change.cause;
}

std::string_view breach_text(const Trial& trial) {
    return trial.findings.promises_kept ? "" : "; a promise was BROKEN, and `punctual sim` tells which";
}

std::string planning_reason(const Plant& plant, const Scenario& scenario, const FlowSpec& flow,
                            const report::Change& mark) {
    const auto& devices = plant.directory.devices;
    const auto place_of = [&](Address device) {
        return static_cast<std::size_t>(std::ranges::find(devices, device, &DeviceEntry::address) - devices.begin());
    };
    const auto stopped = [&](Address device) {
        return std::ranges::any_of(scenario.events, [&](const Event& event) {
            return TrueTime{event.at} <= mark.at && stops(event, place_of(device));
        });
    };
    const std::string& device = devices.at(place_of(flow.device)).name;
    const Address suspect = mark.blame && place_of(*mark.blame) < devices.size() ? *mark.blame : flow.device;
    const DeviceEntry& blamed = devices.at(place_of(suspect));

    if (mark.cause == "no_gateway") return "the scenario leaves the controller no gateway: add one that it spares";
    if (mark.cause == "no_replica") return "fewer than two gateways can store a reading together: add a gateway";
    if (mark.cause == "slow_disk") return "the scenario's slow disks take too much of its deadline: raise that";
    const bool unheard = mark.cause == "never_heard" || mark.cause == "device_silent" || mark.cause == "no_route";
    // Whatever its cause, a mark blames a gateway that the scenario stops only if its outage is behind the mark.
    const bool outage = mark.cause == "gateway_lost" || (blamed.role == Role::gateway && stopped(suspect));
    if (!unheard && !outage) return mark.reason;
    if (stopped(flow.device)) return fmt::format("the scenario stops {}", device);
    if (blamed.role == Role::gateway) {
        return fmt::format(
            "the scenario takes {} away, and the others can't carry this flow in time: add a gateway near {}",
            blamed.name, blamed.name);
    }
    if (stopped(suspect)) {
        return fmt::format("the scenario stops {}, and {} has no other way in time: add a repeater near {}",
                           blamed.name, device, blamed.name);
    }
    if (mark.cause == "never_heard")
        return fmt::format("{} is out of the mesh's reach: add a repeater between it and the rest, or move it", device);
    return fmt::format("the way between {} and the gateways keeps breaking: add a repeater near {}, or move it", device,
                       blamed.name);
}

}  // namespace punctual::planner
