#include "punctual/client/flow_choice.hpp"

#include <fmt/format.h>

#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {
namespace {

/// With every flow in every loop that it has been in.
Directory all_ever(const Directory& directory) {
    Directory ever = with_removed(directory);
    for (const auto& [flow, name, loop] : directory.last_rows) ever.flows.push_back({name, loop, {flow}});
    return ever;
}

/// Lists of 0.3.0 may have had both `Kühler` and `KÜHLER`. So the case of a letter with an accent is overlooked only if
/// nothing has ever had the name as it is written.
std::optional<std::size_t> find_in(const NameIndex& names, std::string_view name, const Directory& directory) {
    const std::optional<std::size_t> found = names.find(name);
    const auto is_it = [key = folded(name)](std::string_view other) { return folded(other) == key; };
    if (!found || is_it(names.names()[*found])) return found;
    const Directory ever = all_ever(directory);
    const bool is_anothers = std::ranges::any_of(ever.flows, is_it, &FlowEntry::name) ||
                             std::ranges::any_of(ever.flows, is_it, &FlowEntry::loop) ||
                             std::ranges::any_of(ever.devices, is_it, &DeviceEntry::name);
    return is_anothers ? std::nullopt : found;
}

}  // namespace

const FlowEntry* find_flow_named(const Directory& directory, std::string_view name) {
    const auto& flows = directory.flows;
    if (const auto exact = std::ranges::find(flows, name, &FlowEntry::name); exact != flows.end()) return &*exact;
    NameIndex names;
    for (const FlowEntry& entry : flows) names.add(entry.name);
    const auto found = find_in(names, name, directory);
    return found ? &flows[*found] : nullptr;
}

const FlowEntry& flow_named(const Directory& directory, std::string_view name, std::string_view plant) {
    if (const FlowEntry* flow = find_flow_named(directory, name)) return *flow;
    std::vector<std::string_view> names;
    for (const FlowEntry& entry : directory.flows) names.emplace_back(entry.name);
    throw BadInput(fmt::format("{} has no flow {}{}", plant, shown(name), advice(name, names)));
}

bool FlowChoice::knows(const Directory& directory, std::string_view name, Removed removed) {
    FlowChoice choice(directory, {});
    const std::vector<std::string> unknown = choice.take(directory, {std::string(name)});
    return unknown.empty() || (removed == Removed::too && choice.take(all_ever(directory), unknown).empty());
}

FlowChoice::FlowChoice(const Directory& directory, const std::vector<std::string>& names, Removed removed) {
    std::vector<std::string> unknown = take(directory, names);
    if (removed == Removed::too) {
        unknown = take(all_ever(directory), unknown);
        for (const LastRow& row : directory.last_rows) {
            if (loops_.contains(folded(row.loop))) flows_.insert(row.flow);
        }
    }
    if (unknown.empty()) return;
    std::vector<std::string_view> known;
    for (const FlowEntry& flow : directory.flows) known.emplace_back(flow.name);
    std::set<std::string_view> loops{""};
    for (const FlowEntry& flow : directory.flows) {
        if (loops.insert(flow.loop).second) known.emplace_back(flow.loop);
    }
    throw BadInput(
        fmt::format("the plant has no flow, loop or device {}{}", shown(unknown[0]), advice(unknown[0], known)));
}

std::vector<std::string> FlowChoice::take(const Directory& directory, const std::vector<std::string>& names) {
    std::vector<std::string> unknown;
    NameIndex flows;
    NameIndex loops;
    NameIndex devices;
    for (const FlowEntry& flow : directory.flows) {
        flows.add(flow.name);
        if (!flow.loop.empty()) loops.add(flow.loop);
    }
    for (const DeviceEntry& device : directory.devices) devices.add(device.name);
    for (const std::string& name : names) {
        if (const auto flow = find_in(flows, name, directory)) {
            flows_.insert(directory.flows[*flow].spec.id);
        } else if (const auto loop = find_in(loops, name, directory)) {
            loops_.insert(folded(loops.names()[*loop]));
        } else if (const auto device = find_in(devices, name, directory)) {
            devices_.insert(directory.devices[*device].address);
        } else {
            unknown.push_back(name);
        }
    }
    return unknown;
}

bool FlowChoice::has(const FlowEntry& flow) const {
    return has_all() || flows_.contains(flow.spec.id) || devices_.contains(flow.spec.device) ||
           loops_.contains(folded(flow.loop));
}

}  // namespace punctual::client
