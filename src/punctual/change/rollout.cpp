#include "punctual/change/rollout.hpp"

#include <fmt/format.h>

#include "punctual/live/provisioning/held_back.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/started_settings.hpp"

namespace punctual::change {

Directory write_folders(const live::StateFolder& state, Plant loaded, const std::string& readdressed) {
    client::Addresses addresses = client::read_addresses(state.root / client::addresses_file);
    for (const auto& [gateway, text] : loaded.directory.membership.endpoints) {
        if (gateway == readdressed) addresses.gateways[gateway] = net::parse_endpoint(text).value();
    }
    live::follow_lists(addresses, loaded.directory, state);
    const live::GatewaySetup started = provisioned_setup(state);
    const std::vector<Channel> channels = std::exchange(loaded.radio.hardware, started.hardware).channels;
    loaded.radio.hardware.channels = channels;
    loaded.radio.gateway_radios = started.radios;

    live::provision(state, loaded, addresses);
    return std::move(loaded.directory);
}

Rollout roll_out(live::Administrator& administrator, const Directory& lists) {
    administrator.follow(lists);
    Rollout rollout{lists.version, administrator.put_in_force(lists)};
    if (rollout.gateways.by_majority) return rollout;
    throw std::runtime_error(
        fmt::format("no majority of the gateways has confirmed version {}, which may be in force on some or all. Run "
                    "this again when {} can answer and store it",
                    rollout.version, fmt::join(rollout.gateways.silent, ", ")));
}

}  // namespace punctual::change
