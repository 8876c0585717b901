#include "punctual/mesh/manage/plant_view.hpp"

#include <algorithm>

namespace punctual::mesh {

Lists::Lists(const Directory& directory) : version(directory.version) {
    for (const DeviceEntry& entry : directory.devices) {
        (entry.role == Role::gateway ? gateways : devices).push_back(entry.address);
        nodes.push_back(entry.address);
        revocations += entry.hardware;
    }
    for (const RemovedDevice& removed : directory.past.devices) revocations += 1 + removed.hardware;
    for (const FlowEntry& entry : directory.flows) flows.push_back(entry.spec);
    for (const RemovedFlow& removed : directory.past.flows) {
        if (removed.owner) devices_of_removed_flows[removed.id] = removed.owner->device;
    }
    for (std::vector<Address>* list : {&gateways, &devices, &nodes}) std::ranges::sort(*list);
    std::ranges::sort(flows, {}, &FlowSpec::id);
}

std::vector<FlowSpec> Lists::flows_of(const std::vector<Address>& some_devices) const {
    std::vector<FlowSpec> found;
    std::ranges::copy_if(flows, std::back_inserter(found),
                         [&](const FlowSpec& flow) { return std::ranges::binary_search(some_devices, flow.device); });
    return found;
}

std::optional<ParcelKey> PlantView::key_of(Address node) const {
    const std::optional<Key> key = host.device_key(node);
    return key ? std::optional(ParcelKey(*key, time.epoch)) : std::nullopt;
}

bool PlantView::is_current(Address device) const {
    const Part* part = deployment.find(device);
    const auto holding = holdings.find(device);
    return part != nullptr && holding != holdings.end() && holding->second.version >= part->version;
}

}  // namespace punctual::mesh
