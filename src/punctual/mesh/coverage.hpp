#pragma once

#include <vector>

#include "punctual/radio/radio.hpp"

namespace punctual {

/// How far the mesh has followed a change of gateways or channels, as one gateway sees it.
struct Coverage {
    std::vector<Address> cells;     ///< The gateways in the plan that runs. None while it is giving way to another.
    std::vector<Address> stranded;  ///< The devices that no plan reaches without the gateway that is leaving.
    std::vector<Channel> channels;  ///< Those of the beacons and of every plan. None while they differ.
    bool owes_hop_key = false;      ///< A revoked node knows the one that is in use.
};

}  // namespace punctual
