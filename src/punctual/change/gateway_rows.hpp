#pragma once

#include <list>
#include <set>

#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/plant/plant.hpp"

// What a change of gateways means for a plant's addresses and its state folder.
namespace punctual::change {

/// Where the gateways that are to be added will listen.
class NewAddresses {
public:
    /// Takes them from `given`. A plant whose gateways are all on this machine needs none, and gets free ports.
    /// Throws BadInput if one is missing, or is another part's.
    NewAddresses(const live::StateFolder& state, const std::set<std::string>& names, const client::Addresses& given);

    /// As HOST:PORT, or empty if that gateway is not new.
    [[nodiscard]] std::string of(const std::string& gateway) const;

private:
    std::map<std::string, net::Endpoint> endpoints_;
    std::list<net::PortReservation> ports_;
};

/// Moves the folders of the gateways that have left to the state's `removed/`. Call it once their copies have been
/// made.
void set_aside_departed(const live::StateFolder& state, const Directory& in_force);

}  // namespace punctual::change
