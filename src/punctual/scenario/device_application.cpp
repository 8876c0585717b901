#include "punctual/scenario/device_application.hpp"

namespace punctual {

DeviceApplication::DeviceApplication(Instant now, const ApplicationSetting& setting, Address device)
    : setting_(setting) {
    const auto& flows = setting.directory.flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (flows[i].spec.device == device) scripts_.emplace_back(now, setting, i, FlowScript::End::device);
    }
}

Instant DeviceApplication::next_wakeup() const {
    Instant next = never;
    for (const FlowScript& script : scripts_) next = std::min(next, script.next_wakeup());
    return next;
}

void DeviceApplication::on_wakeup(Instant now, Device& device) {
    for (FlowScript& script : scripts_) {
        const FlowScript::Cue cue = script.on_wakeup(now);
        if (cue.open) device.open(now, script.flow());
        if (cue.close) device.close(now, script.flow().id);
        if (cue.message) device.send(now, script.flow().id, *cue.message);
    }
}

void DeviceApplication::follow_scenario(Instant now) {
    for (FlowScript& script : scripts_) script.follow_scenario(now);
}

void DeviceApplication::on_command(Instant now, FlowId flow, const Payload& payload) {
    setting_.rows.add(MessageRow{Stage::delivered, flow, setting_.clock.when(now), view(payload)});
}

}  // namespace punctual
