#include "punctual/live/bench/device_cues.hpp"

#include <unordered_map>

#include "punctual/core/overloaded.hpp"

namespace punctual::live {

std::vector<std::vector<Cue>> cues_by_device(const Directory& directory, const Scenario& scenario) {
    struct Owner {
        std::size_t device;
        std::size_t place;  ///< Among the device's flows.
    };
    std::unordered_map<Address, Owner> next;
    for (std::size_t i = 0; i < directory.devices.size(); ++i) next[directory.devices[i].address] = {i, 0};
    std::vector<Owner> owners;
    for (const FlowEntry& flow : directory.flows) {
        owners.push_back(next.at(flow.spec.device));
        ++next.at(flow.spec.device).place;
    }

    std::vector<std::vector<Cue>> cues(directory.devices.size());
    for (const Event& event : scenario.events) {
        const auto for_flows = [&](Cue::Kind kind, const FlowIndexes& flows, Duration period) {
            for (const std::size_t flow : flows) {
                cues[owners[flow].device].push_back({kind, event.at, event.lasts, {owners[flow].place}, period});
            }
        };
        const auto outage = [&](const DeviceIndexes& devices) {
            for (const std::size_t device : devices) cues[device].push_back({Cue::Kind::outage, event.at, event.lasts});
        };
        std::visit(
            Overloaded{[&](const event::Alarm& alarm) { for_flows(Cue::Kind::alarm, alarm.flows, alarm.period); },
                       [&](const event::Open& open) { for_flows(Cue::Kind::open, open.flows, {}); },
                       [&](const event::PowerOff& off) { outage(off.devices); },
                       [&](const event::Pause& pause) { outage(pause.devices); }, [](const auto& /*other*/) {}},
            event.what);
    }
    return cues;
}

Scenario scenario_from(const std::vector<Cue>& cues, Duration duration) {
    Scenario scenario{.duration = duration};
    for (const Cue& cue : cues) {
        Event& event = scenario.events.emplace_back(Event{cue.at, cue.lasts, event::Pause{{0}}});
        if (cue.kind == Cue::Kind::alarm) event.what = event::Alarm{cue.flows, cue.period};
        if (cue.kind == Cue::Kind::open) event.what = event::Open{cue.flows};
    }
    return scenario;
}

}  // namespace punctual::live
