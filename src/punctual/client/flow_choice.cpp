#include "punctual/client/flow_choice.hpp"

#include <fmt/format.h>

#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {

const FlowEntry& flow_named(const Directory& directory, std::string_view name) {
    const auto& flows = directory.flows;
    if (const auto exact = std::ranges::find(flows, name, &FlowEntry::name); exact != flows.end()) return *exact;
    NameIndex names;
    for (const FlowEntry& entry : flows) names.add(entry.name);
    if (const auto found = names.find(name)) return flows[*found];
    throw BadInput(fmt::format("the plant has no flow {}{}", shown(name), advice(name, names.names())));
}

FlowChoice::FlowChoice(const Directory& directory, const std::vector<std::string>& names, Removed removed) {
    std::vector<std::string> unknown = take(directory, names);
    if (removed == Removed::too) {
        Directory ever = with_removed(directory);
        for (const auto& [flow, name, loop] : directory.last_rows) ever.flows.push_back({name, loop, {flow}});
        unknown = take(ever, unknown);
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
        if (const auto flow = flows.find(name)) {
            flows_.insert(directory.flows[*flow].spec.id);
        } else if (const auto loop = loops.find(name)) {
            loops_.insert(folded(loops.names()[*loop]));
        } else if (const auto device = devices.find(name)) {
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
