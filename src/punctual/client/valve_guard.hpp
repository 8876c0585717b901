#pragma once

#include "punctual/mesh/device.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::client {

/// Stands between a device and its application, and holds each valve to its row of flows.csv: the types of its
/// commands, its watchdog time and its fail-safe value.
class ValveGuard final : public DeviceListener {
public:
    /// `formats` must have every flow that has been opened.
    ValveGuard(const std::map<FlowId, PayloadFormat>& formats, DeviceListener& application)
        : formats_(formats), application_(application) {}

    [[nodiscard]] bool accepts(FlowId flow, const Payload& payload) override {
        const Payload command = labelled(flow, payload);
        return formats_.at(flow).refusal(command).empty() && application_.accepts(flow, command);
    }
    [[nodiscard]] Duration watchdog_time(const FlowSpec& flow) override { return formats_.at(flow.id).watchdog(); }
    [[nodiscard]] std::optional<Payload> fail_safe_value(FlowId flow) override { return formats_.at(flow).fail_safe(); }
    void on_watchdog(Instant now, FlowId flow) override { application_.on_watchdog(now, flow); }
    void on_fail_safe(Instant now, FlowId flow, const Payload& payload) override {
        application_.on_fail_safe(now, flow, payload);
    }
    void on_command(Instant now, FlowId flow, const Payload& payload) override {
        application_.on_command(now, flow, labelled(flow, payload));
    }
    void on_state(Instant now, FlowId flow, FlowState state) override { application_.on_state(now, flow, state); }

private:
    /// The seal has shown that the command has the values of the device's file, so its size tells only how many zeros
    /// follow them. But a row that names no values may stand for any bytes, and those are left as they came.
    [[nodiscard]] Payload labelled(FlowId flow, const Payload& command) const {
        const PayloadFormat& format = formats_.at(flow);
        Payload own{command, format.label()};
        if (own.label.meaning != Meaning::bare_float && own.size() >= bytes_of(format.variables()))
            own.resize(format.flow().payload_bytes);
        return own;
    }

    const std::map<FlowId, PayloadFormat>& formats_;
    DeviceListener& application_;
};

}  // namespace punctual::client
