#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "punctual/cli/command.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/mesh/frame/message.hpp"
#include "punctual/planner/sole_relays.hpp"
#include "punctual/plant/cautions.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/values/json.hpp"

namespace punctual::cli {
namespace {

nlohmann::ordered_json as_read(const Plant& plant) {
    nlohmann::ordered_json json{{"name", plant.name}};
    const Directory& directory = plant.directory;
    for (std::size_t i = 0; i < directory.devices.size(); ++i) {
        const DeviceEntry& device = directory.devices[i];
        nlohmann::ordered_json row{
            {"device", device.name}, {"role", role_names.at(number(device.role))}, {"hardware", device.hardware}};
        if (const auto& position = plant.positions[i]) row.update({{"x_m", position->x_m}, {"y_m", position->y_m}});
        json["devices"].push_back(std::move(row));
    }
    json["flows"] = nlohmann::ordered_json::array();
    for (const auto& [name, loop, spec] : directory.flows) {
        json["flows"].push_back({{"flow", name},
                                 {"device", directory.devices[number(spec.device)].name},
                                 {"direction", direction_names.at(number(spec.direction))},
                                 {"period_ms", to_ms(spec.period)},
                                 {"min_period_ms", to_ms(spec.min_period)},
                                 {"deadline_ms", to_ms(spec.deadline)},
                                 {"q", spec.q},
                                 {"priority", spec.priority},
                                 {"payload_bytes", spec.payload_bytes},
                                 {"loop", loop}});
    }
    for (const auto& [flow, format] : formats_of(directory)) json["flows"][number(flow)].update(columns_of(format));
    json["cautions"] = nlohmann::ordered_json::array();
    for (const auto& cautions : {ignored_column_cautions(plant), valve_cautions(plant)}) {
        for (const auto& [kind, names, text] : cautions)
            json["cautions"].push_back({{"kind", kind}, {"names", names}, {"text", text}});
    }
    return json;
}

/// Such a flow is still carried, so no other command refuses it.
void check_q(const Directory& directory) {
    constexpr double highest_q = mesh::q_classes.back();
    Mistakes mistakes;
    for (const FlowEntry& flow : directory.flows) {
        if (flow.spec.q <= highest_q) continue;
        mistakes.add(
            "flows.csv", 0,
            fmt::format("flow {} can never be admitted: its q is {}, and the highest that can be promised is {}",
                        shown(flow.name), flow.spec.q, highest_q));
    }
    mistakes.throw_if_any();
}

class CheckCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments);
        arguments.add("SCENARIO", scenarios_, "Scenario files to check against the plant").called("PATH");
        arguments.flag("--json", json_, "Print the devices and flows as they were understood");
    }

    ExitStatus run() override {
        const Plant plant = plant_.load();
        std::vector<std::string> mistakes;
        const auto attempt = [&](const auto& step) {
            try {
                step();
            } catch (const BadInput& error) {
                mistakes.emplace_back(error.what());
            }
        };
        // As the plant's first provisioning would.
        attempt([&] { renumber(plant.directory, {}); });
        attempt([&] { check_q(plant.directory); });
        attempt([&] { planner::check_sole_relays(plant); });
        for (const std::string& file : scenarios_) attempt([&] { load_scenario(file, plant); });
        if (!mistakes.empty()) throw BadInput(fmt::format("{}", fmt::join(mistakes, "\n")));

        if (json_) {
            fmt::print("{}\n", as_read(plant).dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
            return ExitStatus::ok;
        }
        for (const Caution& caution : valve_cautions(plant)) fmt::print(stderr, "Warning: {}.\n", caution.text);
        const auto& devices = plant.directory.devices;
        const auto gateways = std::ranges::count(devices, Role::gateway, &DeviceEntry::role);
        fmt::print("{}: no mistakes. Gateways: {}, other devices: {}, flows: {}, scenarios: {}.\n", plant.name,
                   gateways, std::ssize(devices) - gateways, plant.directory.flows.size(), scenarios_.size());
        if (gateways < 2) fmt::print("No flow will be admitted: every reading needs the disks of two gateways.\n");
        return ExitStatus::ok;
    }

private:
    PlantOptions plant_;
    std::vector<std::string> scenarios_;
    bool json_ = false;
};

const Registration<CheckCommand> check_command{"check", "List every mistake in a plant's files and its scenarios"};

}  // namespace
}  // namespace punctual::cli
