#pragma once

#include <map>
#include <optional>
#include <vector>

#include "punctual/controller/explain/gateway_watch.hpp"

namespace punctual::control {

/// An outage shows this long after it began, at most.
inline constexpr Duration shows_after = 400ms;

/// A time for which a gateway carried nothing, through a fault of its own.
struct Outage {
    Address gateway{};
    Instant from;
    Instant until = never;
};

/// Each gateway's latest outage, and the devices that it was carrying then. An outage counts from the first pulses
/// that are missed, since fast flows are marked before the gateway's state changes.
class Outages {
public:
    /// Something that the device `sent` then has come through this gateway. A gateway that was frozen, cut off or short
    /// of a disk passes on what it has held, long after the device has left it, so only the newest message counts.
    void came_by(Instant now, Address device, Address gateway, Instant sent) {
        if (number(device) >= devices_.size()) devices_.resize(number(device) + std::size_t{1});
        Carried& carried = devices_[number(device)];
        if (sent < carried.newest) return;
        carried.newest = sent;
        if (carried.by == gateway) return;
        carried.before = {std::exchange(carried.by, gateway), now};
    }
    /// Call at each beat, after `GatewayWatch::beat`. Returns whether an outage has ended.
    bool beat(Instant now, const GatewayWatch& watch);

    /// The gateway that the device was last heard through.
    [[nodiscard]] std::optional<Address> gateway_of(Address device) const;
    /// The last outage that took the device's gateway away.
    [[nodiscard]] const Outage* suffered_by(Address device) const;
    [[nodiscard]] const std::map<Address, Outage>& latest() const { return latest_; }

private:
    using Moment = std::pair<Address, Instant>;
    struct Carried {
        Address by = broadcast;
        Instant newest = long_ago;           ///< When the device sent what last came by that gateway.
        Moment before{broadcast, long_ago};  ///< The gateway that it left, and when.
        Moment lost{broadcast, long_ago};    ///< An outage's gateway and start.
    };

    std::vector<Carried> devices_;  ///< By address.
    std::map<Address, Outage> latest_;
    Instant last_beat_ = long_ago;
};

}  // namespace punctual::control
