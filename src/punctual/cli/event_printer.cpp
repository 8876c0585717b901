#include "punctual/cli/event_printer.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/cli/time_text.hpp"
#include "punctual/net/files.hpp"
#include "punctual/net/machine_clock.hpp"
#include "punctual/plant/complex.hpp"
#include "punctual/values/json.hpp"
#include "punctual/values/quality.hpp"

namespace punctual::cli {
namespace {

std::string state_words(std::string_view state, const std::string& reason) {
    return fmt::format("is {}{}{}", state, reason.empty() ? "" : ": ", reason);
}

}  // namespace

EventPrinter::EventPrinter(ControlPort& port, Style style) : style_(std::move(style)) {
    on_directory(port.directory());
    for (const GatewayStatus& gateway : port.gateways()) {
        if (gateway.state != GatewayState::unknown) on_gateway(gateway);
    }
    port.subscribe(*this);
}

void EventPrinter::print(UtcTime time, const std::string& subject, const std::string& words,
                         const nlohmann::ordered_json& fields) const {
    if (style_.json) {
        nlohmann::ordered_json line{{"time", to_text(time)}};
        if (!style_.area.empty()) line["area"] = style_.area;
        line["flow"] = subject;
        line.update(fields);
        fmt::print("{}\n", line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    } else {
        fmt::print("{}  {:<14} {}\n", to_text(time), style_.area.empty() ? subject : full_name(style_.area, subject),
                   words);
    }
    net::require_success(std::fflush(stdout) == 0, "cannot write the output");
}

void EventPrinter::on_directory(const Directory& directory) {
    for (const FlowEntry& flow : directory.flows) flows_[flow.spec.id].name = flow.name;
    for (auto& [flow, format] : formats_of(directory)) flows_[flow].format = std::move(format);
    for (const DeviceEntry& device : directory.devices) {
        if (device.role == Role::gateway) gateways_[device.address] = device.name;
    }
}

void EventPrinter::on_reading(const Reading& reading) {
    if (!style_.readings) return;
    const std::string hex = fmt::format("{:02x}", fmt::join(reading.payload, ""));
    const auto& [flow, format, state] = flows_.at(reading.flow);
    const Values values = format.unpack(reading.payload);
    const Duration age = reading.handed_over - reading.sent_after;
    nlohmann::ordered_json fields{{"event", "reading"}, {"serial", reading.serial}, {"payload", hex}};
    add_values(fields, format, values);
    fields.update({{"age_ms", to_ms(age)},
                   {"state", name(state)},
                   {"quality", name(quality_of(values, age <= stale_after(format.flow()), state))}});
    print(reading.sampled, flow,
          fmt::format("{:>12}  {}  {:6.1f} ms  {}{}", format.text(values.numbers), hex, to_ms(age), name(state),
                      values.fault.empty() ? "" : "  fault: " + values.fault),
          fields);
}

void EventPrinter::on_status(const FlowStatus& status) {
    auto& [flow, format, state] = flows_.at(status.flow);
    state = status.state;
    nlohmann::ordered_json fields{{"event", "status"}, {"state", name(state)}, {"reason", status.reason}};
    fields.update(columns_of(format));
    print(net::utc_now(), flow, state_words(name(state), status.reason), fields);
}

void EventPrinter::on_failed_safe(const FailSafe& action) {
    const auto& [flow, format, state] = flows_.at(action.flow);
    const Values values = action.payload.empty() ? Values{} : format.unpack(action.payload);
    nlohmann::ordered_json fields{{"event", "fail_safe"}, {"uncertainty_ms", to_ms(action.uncertainty)}};
    add_values(fields, format, values);
    fields["quality"] = name(Quality::fail_safe);
    print(action.at, flow,
          "had no command in time, and failed safe" +
              (values.numbers.empty() ? "" : " to " + format.text(values.numbers)),
          fields);
}

void EventPrinter::on_gateway(const GatewayStatus& status) {
    const std::string& gateway = gateways_.at(status.gateway);
    print(net::utc_now(), gateway, state_words(name(status.state), status.reason),
          {{"flow", nullptr},
           {"event", "gateway"},
           {"gateway", gateway},
           {"state", name(status.state)},
           {"reason", status.reason}});
}

void EventPrinter::on_charge(FlowId flow, bool in_charge) {
    print(net::utc_now(), flows_.at(flow).name,
          in_charge ? "is in this controller's charge" : "is no longer in this controller's charge",
          {{"event", "charge"}, {"in_charge", in_charge}});
}

}  // namespace punctual::cli
