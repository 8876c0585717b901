#include "punctual/change/gateway_rows.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/membership.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::change {

NewAddresses::NewAddresses(const live::StateFolder& state, const std::set<std::string>& names,
                           const client::Addresses& given) {
    client::Addresses taken = client::read_addresses(state.root / client::addresses_file);
    const bool is_local =
        std::ranges::all_of(taken.gateways, [](const auto& each) { return each.second.host == net::loopback; });
    for (const std::string& name : names) {
        const auto found = given.gateways.find(name);
        if (found == given.gateways.end() && (!is_local || !given.gateways.empty()))
            throw BadInput(fmt::format("gateway {} has no address: give it one with `apply --addresses`", shown(name)));
        const net::Endpoint endpoint = found != given.gateways.end() ? found->second : ports_.emplace_back().endpoint();
        const auto has_it = [&](const auto& other) { return other.first != name && other.second == endpoint; };
        if (endpoint == taken.air || std::ranges::any_of(taken.gateways, has_it))
            throw BadInput(fmt::format("gateway {} has another part's address, {}", shown(name), to_string(endpoint)));
        endpoints_[name] = taken.gateways[name] = endpoint;
    }
}

std::string NewAddresses::of(const std::string& gateway) const {
    return endpoints_.contains(gateway) ? to_string(endpoints_.at(gateway)) : "";
}

void set_aside_departed(const live::StateFolder& state, const Directory& in_force) {
    const std::set<std::string> listed = gateway_names(in_force);
    for (const Departure& left : in_force.past.departures) {
        if (left.name.empty() || listed.contains(left.name) || !exists(state.gateway(left.name))) continue;
        net::make_private_folder(state.root / "removed");
        rename(state.gateway(left.name), state.root / "removed" / fmt::format("{}.{}", left.name, left.count));
    }
}

}  // namespace punctual::change
