#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "punctual/controller/control_port.hpp"
#include "punctual/values/payload_format.hpp"

namespace punctual::cli {

/// Prints what a controller is told, a line each, for people or as JSON.
class EventPrinter final : public ControlListener {
public:
    struct Style {
        bool readings = true;
        bool json = false;
        std::string area;  ///< Empty for a plant by itself.
    };

    EventPrinter(ControlPort& port, Style style);

    void on_reading(const Reading& reading) override;
    void on_status(const FlowStatus& status) override;
    void on_gateway(const GatewayStatus& status) override;
    void on_charge(FlowId flow, bool in_charge) override;
    void on_failed_safe(const FailSafe& action) override;
    void on_directory(const Directory& directory) override;

private:
    /// A removed flow's last readings may still come, when the port no longer knows it.
    struct Known {
        std::string name;
        PayloadFormat format;
        FlowState state = FlowState::pending;
    };

    void print(UtcTime time, const std::string& subject, const std::string& words,
               const nlohmann::ordered_json& fields) const;

    Style style_;
    std::map<FlowId, Known> flows_;
    std::map<Address, std::string> gateways_;
};

}  // namespace punctual::cli
