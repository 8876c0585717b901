#include "punctual/core/membership.hpp"

#include <algorithm>

namespace punctual {
namespace {

std::map<std::string, Address> gateways_by_name(const Directory& directory) {
    std::map<std::string, Address> gateways;
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway) gateways[node.name] = node.address;
    }
    return gateways;
}

}  // namespace

std::set<std::string> gateway_names(const Directory& directory) {
    std::set<std::string> names;
    for (const auto& [name, address] : gateways_by_name(directory)) names.insert(name);
    return names;
}

std::optional<Address> changing_gateway(const Directory& directory) {
    if (!directory.membership.change) return std::nullopt;
    const std::map<std::string, Address> gateways = gateways_by_name(directory);
    const auto found = gateways.find(directory.membership.change->gateway);
    return found != gateways.end() ? std::optional(found->second) : std::nullopt;
}

bool is_at_stage(const Directory& directory, GatewayChange::Stage stage) {
    return directory.membership.change && directory.membership.change->stage == stage;
}

bool has_left(const Directory& directory, Address gateway) {
    const auto is_it = [&](const DeviceEntry& node) { return node.address == gateway && node.role == Role::gateway; };
    return std::ranges::count(directory.past.departures, gateway, &Departure::address) > 0 &&
           std::ranges::none_of(directory.devices, is_it);
}

bool same_gateways(const Directory& one, const Directory& other) {
    return one.membership.steps == other.membership.steps && one.membership.change == other.membership.change &&
           gateways_by_name(one) == gateways_by_name(other);
}

ChannelList with_channels(const ChannelList& list, std::vector<std::uint8_t> first,
                          std::vector<std::uint8_t> channels) {
    std::ranges::sort(first);
    std::ranges::sort(channels);
    const std::vector<std::uint8_t>& present = list.changes > 0 ? list.channels : first;
    if (channels == present) return list;
    ChannelList next{channels, list.changes + 1, list.earlier};
    if (std::ranges::count(next.earlier, present) == 0) next.earlier.push_back(present);
    return next;
}

}  // namespace punctual
