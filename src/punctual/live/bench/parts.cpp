#include "punctual/live/bench/parts.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/live/bench/device_cues.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::live {
namespace {

using Words = std::vector<std::string>;

Path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

/// A command of this program that loads the same plant and scenario as this process did.
Words with_plant(const std::string& name, const RunSettings& settings, const Scenario& scenario, const Path& folder) {
    Words command{this_program(), name, std::filesystem::absolute(settings.plant_folder)};
    if (settings.scenario_file) command.push_back(std::filesystem::absolute(*settings.scenario_file));
    command.insert(command.end(), {"--folder", folder, "--seed", std::to_string(scenario.seed)});
    command.push_back(fmt::format("--settle={}", settings.settle_s));
    for (const std::string& change : settings.overrides) command.push_back("--set=" + change);
    return command;
}

}  // namespace

std::size_t device_loops(std::size_t devices) {
    // They keep a loop a third busy in Marrowind's alarm. Fewer loops would wake less often, but queue their events.
    constexpr std::size_t devices_per_loop = 200;
    // The air and the gateways need cores too.
    return std::min((devices + devices_per_loop - 1) / devices_per_loop, (3 * usable_cores() + 3) / 4);
}

/// The devices' names follow.
Words device_command(const StateFolder& state) {
    return {this_program().replace_filename("punctual-device"), state.root};
}

std::vector<bool> started_elsewhere(const RunSettings& settings, const Directory& directory) {
    NameIndex names;
    for (const DeviceEntry& node : directory.devices) names.add(node.name);
    std::vector<bool> elsewhere(directory.devices.size());
    for (const std::string& name : settings.elsewhere) {
        if (const auto node = names.find(name)) {
            elsewhere[*node] = true;
        } else if (name == "gateways") {
            for (std::size_t i = 0; i < elsewhere.size(); ++i) {
                if (directory.devices[i].role == Role::gateway) elsewhere[i] = true;
            }
        } else {
            throw BadInput(
                fmt::format("--without: the plant has no device {}{}", shown(name), advice(name, names.names())));
        }
    }
    return elsewhere;
}

Part gateway_part(const RunSettings& settings, const StateFolder& state, const std::string& name, std::size_t rank) {
    Part part{Part::Kind::gateway, name, {installed_program(), "gateway", state.gateway(name)}};
    if (auto metrics = settings.metrics) {
        metrics->port += rank;
        part.command.insert(part.command.end(), {"--metrics", to_string(*metrics)});
    }
    return part;
}

std::vector<Part> plan_parts(const RunSettings& settings, const StateFolder& state, const Directory& directory,
                             const Scenario& scenario, const FaultPlan& faults) {
    std::vector<Part> parts{{Part::Kind::air, "the air", with_plant("air", settings, scenario, state.air())}};
    if (settings.air_threads) parts[0].command.push_back(fmt::format("--threads={}", *settings.air_threads));
    if (settings.scenario_file) {
        parts.push_back(
            {Part::Kind::controller, "the controller", with_plant("play-controller", settings, scenario, state.root)});
    }

    const std::size_t nodes = directory.devices.size();
    const std::vector<bool> elsewhere = started_elsewhere(settings, directory);
    auto cues = cues_by_device(directory, scenario);
    const std::size_t usual_processes = nodes > most_unshared_devices ? device_loops(nodes) : nodes;
    std::vector<Part> shared(std::min(nodes, settings.device_processes.value_or(usual_processes)));
    std::size_t gateways = 0;
    for (std::size_t node = 0; node < nodes; ++node) {
        const DeviceEntry& entry = directory.devices[node];
        if (elsewhere[node]) continue;
        if (entry.role == Role::gateway) {
            parts.emplace_back(gateway_part(settings, state, entry.name, gateways++)).nodes = {node};
            continue;
        }
        Part& part = faults.strikes(node) ? parts.emplace_back() : shared[node % shared.size()];
        part.name = part.nodes.empty() ? entry.name : directory.devices[part.nodes.front()].name + " and others";
        part.nodes.push_back(node);
        part.cues.push_back(std::move(cues[node]));
        if (part.command.empty()) part.command = device_command(state);
        part.command.push_back(entry.name);
    }
    std::ranges::copy_if(shared, std::back_inserter(parts), [](const Part& part) { return !part.nodes.empty(); });
    return parts;
}

Part device_part(const StateFolder& state, const std::string& name) {
    Part part{Part::Kind::devices, name, device_command(state)};
    part.command.push_back(name);
    return part;
}

bool keep_devices(Part& part, const std::set<std::string>& names) {
    constexpr std::ptrdiff_t first_name = 2;
    const auto gone = [&](const std::string& name) { return !names.contains(name); };
    part.command.erase(std::remove_if(part.command.begin() + first_name, part.command.end(), gone), part.command.end());
    return std::ssize(part.command) > first_name;
}

}  // namespace punctual::live
