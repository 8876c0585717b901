#include "punctual/change/rollout.hpp"

#include <fmt/format.h>

#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway_setup.hpp"
#include "punctual/live/provision.hpp"

namespace punctual::change {

Rollout roll_out(live::Administrator& administrator, const live::StateFolder& state, Plant loaded) {
    const client::Addresses addresses = client::read_addresses(state.root / client::addresses_file);
    const auto started = host::read_setup<live::GatewaySetup>(state.gateway(addresses.gateways.begin()->first) /
                                                              live::gateway_setup_file);
    loaded.radio.hardware = started.hardware;
    loaded.radio.gateway_radios = started.radios;

    live::provision(state, loaded, started.router, addresses);
    Rollout rollout{loaded.directory.version, administrator.put_in_force(loaded.directory)};
    if (rollout.gateways.by_majority()) return rollout;
    throw std::runtime_error(
        fmt::format("no majority of the gateways has confirmed version {}, which may be in force on some or all. Run "
                    "this again when {} can answer and store it",
                    rollout.version, fmt::join(rollout.gateways.silent, ", ")));
}

}  // namespace punctual::change
