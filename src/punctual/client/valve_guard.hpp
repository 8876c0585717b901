#pragma once

#include "punctual/mesh/device.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

/// Stands between a device and its application, and holds each valve to its row of flows.csv: the types of its
/// commands, its watchdog time and its fail-safe value.
class ValveGuard final : public DeviceListener {
public:
    /// `formats` must have every flow that is open.
    ValveGuard(const std::map<FlowId, PayloadFormat>& formats, DeviceListener& application)
        : formats_(formats), application_(application) {}

    [[nodiscard]] bool accepts(FlowId flow, const Payload& payload) override;
    [[nodiscard]] Duration watchdog_time(const FlowSpec& flow) override { return formats_.at(flow.id).watchdog(); }
    void on_watchdog(Instant now, FlowId flow) override;
    void on_command(Instant now, FlowId flow, const Payload& payload) override {
        application_.on_command(now, flow, payload);
    }
    void on_state(Instant now, FlowId flow, FlowState state) override { application_.on_state(now, flow, state); }

private:
    const std::map<FlowId, PayloadFormat>& formats_;
    DeviceListener& application_;
};

}  // namespace punctual::client
