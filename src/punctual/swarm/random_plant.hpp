#pragma once

#include "punctual/plant/plant.hpp"
#include "punctual/swarm/dice.hpp"

namespace punctual::swarm {

enum class PlantSize : std::uint8_t {
    small,  ///< Cheap enough to run until windows fill.
    usual,
    crowded
};

/// 2 to 5 gateways and 2 to 32 devices, in a clump or a straggling line, with uneven traffic.
/// A small plant has 2 to 8 devices and a quarter of the traffic.
/// A crowded plant has 60 to 120 devices and six times the traffic, which is more than most such plants can carry.
Plant random_plant(Dice& dice, PlantSize size);

}  // namespace punctual::swarm
