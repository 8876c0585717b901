#pragma once

#include "punctual/live/provisioning/administrator.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::change {

struct Rollout {
    std::uint64_t version = 0;
    live::Confirmations gateways;
};

/// Writes every part's folder for `loaded`, which is as `load_plant` numbered it, and then offers it to each gateway.
/// The radios stay those that the plant was started with, but for the channels of its lists. Cut short
/// at any point, it can be run again. Throws std::runtime_error unless a majority confirms it.
Rollout roll_out(live::Administrator& administrator, const live::StateFolder& state, Plant loaded);

}  // namespace punctual::change
