#pragma once

#include "punctual/live/administrator.hpp"
#include "punctual/live/gateway_setup.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::change {

struct Rollout {
    std::uint64_t version = 0;
    live::Confirmations gateways;
};

/// That of one of the gateways, which has what all have in common. Throws BadInput if there is none.
live::GatewaySetup provisioned_setup(const live::StateFolder& state);

/// Writes every part's folder for `loaded`, which is as `load_plant` numbered it, and then offers it to each gateway.
/// The router and the radios stay those that the plant was started with. Cut short at any point, it can be run again.
/// Throws std::runtime_error unless a majority confirms it.
Rollout roll_out(live::Administrator& administrator, const live::StateFolder& state, Plant loaded);

}  // namespace punctual::change
