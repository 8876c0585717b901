#include "punctual/core/directory_sense.hpp"

#include <algorithm>
#include <set>

#include "punctual/core/bytes.hpp"

namespace punctual {

bool makes_sense(const Directory& directory) {
    std::set<Address> addresses;
    std::set<FlowId> flows;
    const auto new_device = [&](const DeviceEntry& device) {
        return device.address != broadcast && addresses.insert(device.address).second;
    };
    const auto sound_flow = [&](const FlowEntry& flow) {
        const FlowSpec& spec = flow.spec;
        return flows.insert(spec.id).second && addresses.contains(spec.device) && spec.min_period > 0us &&
               spec.period >= spec.min_period && spec.deadline > 0us && spec.q > 0 && spec.q < 1 &&
               spec.payload_bytes >= min_payload_bytes && spec.payload_bytes <= max_payload_bytes;
    };
    const auto is_gateway = [](const DeviceEntry& device) { return device.role == Role::gateway; };
    const auto& [channels, changes, earlier] = directory.band;
    const auto is_channel = [](std::uint8_t channel) { return channel >= 11 && channel <= 26; };
    if (channels.empty() != (changes == 0) || !std::ranges::all_of(channels, is_channel)) return false;
    return std::count_if(directory.devices.begin(), directory.devices.end(), is_gateway) >= 2 &&
           std::all_of(directory.devices.begin(), directory.devices.end(), new_device) &&
           std::all_of(directory.flows.begin(), directory.flows.end(), sound_flow);
}

}  // namespace punctual
