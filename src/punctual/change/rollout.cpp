#include "punctual/change/rollout.hpp"

#include <fmt/format.h>

#include "punctual/core/membership.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/live/provision.hpp"

namespace punctual::change {

live::GatewaySetup provisioned_setup(const live::StateFolder& state) {
    // A change that was cut short may have left a new gateway without one.
    for (const auto& [name, endpoint] : client::read_addresses(state.root / client::addresses_file).gateways) {
        const live::Path file = state.gateway(name) / live::gateway_setup_file;
        if (exists(file)) return host::read_setup<live::GatewaySetup>(file);
    }
    throw BadInput(fmt::format("{} has no gateway's folder: provision the plant again", state.root.string()));
}

Rollout roll_out(live::Administrator& administrator, const live::StateFolder& state, Plant loaded) {
    client::Addresses addresses = client::read_addresses(state.root / client::addresses_file);
    for (const auto& [gateway, text] : loaded.directory.membership.endpoints) {
        if (const auto endpoint = net::parse_endpoint(text)) addresses.gateways.emplace(gateway, *endpoint);
    }
    const std::set<std::string> listed = gateway_names(loaded.directory);
    std::erase_if(addresses.gateways, [&](const auto& each) { return !listed.contains(each.first); });
    const live::GatewaySetup started = provisioned_setup(state);
    loaded.radio.hardware = started.hardware;
    loaded.radio.gateway_radios = started.radios;

    live::provision(state, loaded, started.router, addresses);
    administrator.follow(loaded.directory);
    Rollout rollout{loaded.directory.version, administrator.put_in_force(loaded.directory)};
    if (rollout.gateways.by_majority) return rollout;
    throw std::runtime_error(
        fmt::format("no majority of the gateways has confirmed version {}, which may be in force on some or all. Run "
                    "this again when {} can answer and store it",
                    rollout.version, fmt::join(rollout.gateways.silent, ", ")));
}

}  // namespace punctual::change
