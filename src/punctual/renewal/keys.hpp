#pragma once

#include "punctual/live/provisioning/key_files.hpp"
#include "punctual/renewal/gateway_poll.hpp"

namespace punctual::renewal {

/// Takes a running plant through the stages of `PlantKeys`. The calls throw `Unfinished`.
class Keys {
public:
    /// Learns how far the gateways have come.
    Keys(live::StateFolder state, GatewayPoll& gateways);

    void renew_hop_key();
    /// Takes up a renewal that is unfinished, or else begins one. With `force`, devices that are not heard under their
    /// new keys don't stop it. Returns their names.
    std::set<std::string> renew_plant_key(bool force);

private:
    /// Returns once a majority has them on disk, and the state folder's files follow them.
    void put_in_force(const PlantKeys& keys);
    /// Returns those that it has waited for in vain.
    std::set<std::string> await_devices();
    void await_hop_key();

    live::StateFolder state_;
    GatewayPoll& gateways_;
    live::StateKeys keys_;
};

}  // namespace punctual::renewal
