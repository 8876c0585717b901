#include "punctual/core/directory_sense.hpp"

#include <algorithm>
#include <bitset>

#include "punctual/core/bytes.hpp"

namespace punctual {

bool makes_sense(const Directory& directory) {
    using Numbers = std::bitset<std::size_t{1} << 16>;
    Numbers addresses;
    Numbers flows;
    const auto is_new = [](Numbers& seen, auto id) {
        return !seen.test(number(id)) && seen.set(number(id)).test(number(id));
    };
    const auto new_device = [&](const DeviceEntry& device) {
        return device.address != broadcast && is_new(addresses, device.address);
    };
    const auto sound_flow = [&](const FlowEntry& flow) {
        const FlowSpec& spec = flow.spec;
        return is_new(flows, spec.id) && addresses.test(number(spec.device)) && spec.min_period > 0us &&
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
