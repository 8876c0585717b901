#pragma once

#include <vector>

#include "punctual/mesh/device.hpp"
#include "punctual/scenario/flow_script.hpp"

namespace punctual {

/// The sensors and valves on one device. A restart is a new DeviceApplication, with a new Device.
///
/// Make it first and give it to the Device as its listener. Then call `on_wakeup` whenever `next_wakeup` has come,
/// which it has at the start. Call nothing while the host is paused: missed messages are not made up for.
class DeviceApplication final : public DeviceListener {
public:
    DeviceApplication(Instant now, const ApplicationSetting& setting, Address device);

    [[nodiscard]] Instant next_wakeup() const;
    void on_wakeup(Instant now, Device& device);
    /// As `FlowScript::follow_scenario`.
    void follow_scenario(Instant now);

    void on_command(Instant now, FlowId flow, const Payload& payload) override;
    /// A scenario's valves have no position to make safe.
    void on_watchdog(Instant /*now*/, FlowId flow) override { setting_.rows.add_watchdog(flow); }

private:
    ApplicationSetting setting_;
    std::vector<FlowScript> scripts_;
};

}  // namespace punctual
