#pragma once

#include "punctual/sim/gateway_node.hpp"
#include "punctual/swarm/trial.hpp"

namespace punctual::swarm {

/// In some trials, restores gateways' folders, replaces their machines, damages their stores, or has them trim.
/// Call it when all other faults are drawn.
void draw_lost_pasts(Dice& dice, Trial& trial);

void stop_gateway(Trial& trial, std::size_t gateway, Duration at, Duration lasts, bool cleanly);

void inflict(const FolderFault& fault, sim::GatewayNode& gateway);

}  // namespace punctual::swarm
