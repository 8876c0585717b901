#pragma once

#include "punctual/client/access.hpp"
#include "punctual/live/state_folder.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::change {

struct Rollout {
    std::uint64_t version = 0;
    std::vector<std::string> told;    ///< The gateways that have it in force.
    std::vector<std::string> silent;  ///< The others. They take it from their peers when they are back.
};

/// The newest directory of the gateways that answer. Its version is 0 if none does. Throws BadInput if they give one
/// number to different names, since there is no telling which of them is right.
Directory ask_gateways(net::Loop& loop, const client::Access& access);

/// Tells a state folder that has been provisioned before what these gateways have in force. False if none answers.
bool catch_up_with_gateways(const live::StateFolder& state, const client::Addresses& addresses);

/// Writes every part's folder for `loaded`, which is as `load_plant` numbered it, and then offers it to each gateway.
/// The router and the radios stay those that the plant was started with. Cut short at any point, it can be run again.
/// Throws std::runtime_error if a gateway has put other lists in force meanwhile.
Rollout roll_out(net::Loop& loop, const live::StateFolder& state, const client::Access& access, Plant loaded);

}  // namespace punctual::change
