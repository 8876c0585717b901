#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "punctual/air/survey.hpp"
#include "punctual/cli/area_runs.hpp"
#include "punctual/cli/command.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/mesh/frame/message.hpp"
#include "punctual/planner/borders.hpp"
#include "punctual/planner/sole_relays.hpp"
#include "punctual/plant/cautions.hpp"
#include "punctual/plant/complex.hpp"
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

std::vector<std::string> mistakes_in(const Plant& plant, const std::vector<std::filesystem::path>& scenarios) {
    std::vector<std::string> mistakes;
    const auto attempt = [&](const auto& step) {
        try {
            step();
        } catch (const BadInput& error) {
            mistakes.emplace_back(error.what());
        }
    };
    attempt([&] { check_traces(plant); });
    if (!mistakes.empty()) return mistakes;
    // As the plant's first provisioning would.
    attempt([&] { renumber(plant.directory, {}); });
    attempt([&] { check_q(plant.directory); });
    attempt([&] { planner::check_sole_relays(plant); });
    for (const auto& file : scenarios) attempt([&] { load_scenario(file, plant); });
    return mistakes;
}

void throw_all(const std::vector<std::string>& mistakes) {
    if (!mistakes.empty()) throw BadInput(fmt::format("{}", fmt::join(mistakes, "\n")));
}

void print_json(const nlohmann::ordered_json& json) {
    fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

/// The areas of each loop that is in more than one.
std::map<std::string, std::vector<std::string>> loops_across(const Complex& complex, const std::vector<Plant>& plants) {
    NameIndex names;
    std::map<std::string, std::vector<std::string>> loops;
    for (std::size_t place = 0; place < plants.size(); ++place) {
        const std::string& area = complex.areas[place].name;
        for (const FlowEntry& flow : plants[place].directory.flows) {
            if (flow.loop.empty()) continue;
            const std::size_t loop = names.find(flow.loop) ? *names.find(flow.loop) : names.add(flow.loop);
            std::vector<std::string>& areas = loops[std::string(names.names()[loop])];
            if (areas.empty() || areas.back() != area) areas.push_back(area);
        }
    }
    std::erase_if(loops, [](const auto& loop) { return loop.second.size() < 2; });
    return loops;
}

class CheckCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments);
        arguments.add("SCENARIO", scenarios_, "Scenario files to check against the plant, or names for a complex")
            .called("PATH");
        arguments.flag("--json", json_, "Print the devices and flows as they were understood");
    }

    ExitStatus run() override {
        if (is_complex(plant_.folder)) return check_complex();
        const Plant plant = load_plant(plant_.folder, plant_.overrides);
        name_ignored_columns(plant);
        throw_all(mistakes_in(plant, {scenarios_.begin(), scenarios_.end()}));
        json_ ? print_json(as_read(plant)) : summarise(plant, plant.name, "");
        return ExitStatus::ok;
    }

private:
    [[nodiscard]] ExitStatus check_complex() const {
        const Complex complex = read_complex(plant_.folder);
        const std::vector<Plant> plants = load_areas(complex, plant_.overrides);
        std::vector<std::string> mistakes;
        for (std::size_t place = 0; place < plants.size(); ++place) {
            const Area& area = complex.areas[place];
            std::vector<std::filesystem::path> files;
            for (const std::string& name : scenarios_) files.push_back(area.scenario(name));
            const std::vector<std::string> own = mistakes_in(plants[place], files);
            if (!own.empty()) mistakes.push_back(fmt::format("area {}:\n{}", shown(area.name), fmt::join(own, "\n")));
        }
        throw_all(mistakes);
        const Site site = site_of(complex, plants);
        for (const Caution& caution : planner::border_cautions(site, planner::borders_of(site)))
            fmt::print(stderr, "Warning: {}.\n", caution.text);

        const std::map<std::string, std::vector<std::string>> loops = loops_across(complex, plants);
        nlohmann::ordered_json json{{"name", complex.name}, {"areas", {}}, {"loops_across", loops}};
        for (std::size_t place = 0; place < plants.size(); ++place) {
            const std::string& area = complex.areas[place].name;
            for (const Caution& caution : ignored_column_cautions(plants[place]))
                fmt::print(stderr, "Warning: {}: {}.\n", area, caution.text);
            if (json_) json["areas"][area] = as_read(plants[place]);
            if (!json_) summarise(plants[place], area, area + ": ");
        }
        if (json_) {
            print_json(json);
        } else {
            for (const auto& [loop, areas] : loops) fmt::print("Loop {} is in {}.\n", loop, fmt::join(areas, ", "));
        }
        return ExitStatus::ok;
    }

    /// `where` begins each warning.
    void summarise(const Plant& plant, const std::string& name, const std::string& where) const {
        for (const Caution& caution : valve_cautions(plant))
            fmt::print(stderr, "Warning: {}{}.\n", where, caution.text);
        const auto& devices = plant.directory.devices;
        const auto gateways = std::ranges::count(devices, Role::gateway, &DeviceEntry::role);
        fmt::print("{}: no mistakes. Gateways: {}, other devices: {}, flows: {}, scenarios: {}.\n", name, gateways,
                   std::ssize(devices) - gateways, plant.directory.flows.size(), scenarios_.size());
        if (gateways < 2) fmt::print("No flow will be admitted: every reading needs the disks of two gateways.\n");
    }

    PlantOptions plant_;
    std::vector<std::string> scenarios_;
    bool json_ = false;
};

const Registration<CheckCommand> check_command{"check", "List every mistake in a plant's files and its scenarios"};

}  // namespace
}  // namespace punctual::cli
