#include "punctual/cli/event_printer.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/client/value.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::cli {
namespace {

void print(bool json, UtcTime time, const std::string& subject, const std::string& words,
           const nlohmann::ordered_json& fields) {
    if (json) {
        nlohmann::ordered_json line{{"time", to_text(time)}, {"flow", subject}};
        line.update(fields);
        fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    } else {
        fmt::print("{}  {:<14} {}\n", to_text(time), subject, words);
    }
    net::require_success(std::fflush(stdout) == 0, "cannot write the output");
}

std::string state_words(std::string_view state, const std::string& reason) {
    return fmt::format("is {}{}{}", state, reason.empty() ? "" : ": ", reason);
}

}  // namespace

EventPrinter::EventPrinter(ControlPort& port, Style style) : style_(style) {
    on_directory(port.directory());
    for (const GatewayStatus& gateway : port.gateways()) {
        if (gateway.state != GatewayState::unknown) on_gateway(gateway);
    }
    port.subscribe(*this);
}

void EventPrinter::on_directory(const Directory& directory) {
    for (const FlowEntry& flow : directory.flows) flows_[flow.spec.id].name = flow.name;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway) gateways_[device.address] = device.name;
    }
}

void EventPrinter::on_reading(const Reading& reading) {
    if (!style_.readings) return;
    const std::string hex = fmt::format("{:02x}", fmt::join(reading.payload, ""));
    const double value = client::decimal_value_of(reading.payload);
    const double age_ms = to_ms(reading.handed_over - reading.sent_after);
    const std::string_view state = name(flows_.at(reading.flow).state);
    print(style_.json, reading.sampled, flows_.at(reading.flow).name,
          fmt::format("{:>12.6g}  {}  {:6.1f} ms  {}", value, hex, age_ms, state),
          {{"event", "reading"},
           {"serial", reading.serial},
           {"payload", hex},
           {"value", value},
           {"age_ms", age_ms},
           {"state", state}});
}

void EventPrinter::on_status(const FlowStatus& status) {
    flows_.at(status.flow).state = status.state;
    print(style_.json, net::utc_now(), flows_.at(status.flow).name, state_words(name(status.state), status.reason),
          {{"event", "status"}, {"state", name(status.state)}, {"reason", status.reason}});
}

void EventPrinter::on_gateway(const GatewayStatus& status) {
    const std::string& gateway = gateways_.at(status.gateway);
    print(style_.json, net::utc_now(), gateway, state_words(name(status.state), status.reason),
          {{"flow", nullptr},
           {"event", "gateway"},
           {"gateway", gateway},
           {"state", name(status.state)},
           {"reason", status.reason}});
}

void EventPrinter::on_charge(FlowId flow, bool in_charge) {
    print(style_.json, net::utc_now(), flows_.at(flow).name,
          in_charge ? "is in this controller's charge" : "is no longer in this controller's charge",
          {{"event", "charge"}, {"in_charge", in_charge}});
}

}  // namespace punctual::cli
