#pragma once

#include <string>
#include <vector>

#include "punctual/mesh/old/graph/downlinks.hpp"
#include "punctual/wire/core_fields.hpp"

namespace punctual::mesh::old {

/// What `RootCarrier::save` holds.
struct Place {
    /// The number goes up when a field list changes, here or in LinkEstimate.
    static constexpr std::string_view this_format = "local rules 1";

    struct WayDown {
        FlowId flow{};
        Downlinks::Hop hop;
    };

    std::string format{this_format};
    Lifetime lifetime;  ///< Devices seal their frames for it.
    std::vector<FrameGuard::Sender> recent_senders;
    std::vector<Neighbour> neighbours;
    std::vector<WayDown> ways_down;
};

}  // namespace punctual::mesh::old

namespace punctual {

template <>
struct Fields<mesh::old::Lifetime> {
    static auto of(auto& self) { return std::tie(self.epoch, self.began, self.told_at); }
};

template <>
struct Fields<mesh::old::FrameGuard::Sender> {
    static auto of(auto& self) { return std::tie(self.address, self.counter, self.heard_at); }
};

template <>
struct Fields<mesh::old::Advert> {
    static auto of(auto& self) { return std::tie(self.rank, self.hops, self.state); }
};

/// What is left out matters only to a device, or is worked out again within a second.
template <>
struct Fields<mesh::old::Neighbour> {
    static auto of(auto& self) {
        return std::tie(self.address, self.channel, self.advert, self.link, self.lifetime, self.hello_counter,
                        self.inward_margin_db);
    }
};

template <>
struct Fields<mesh::old::Place::WayDown> {
    static auto of(auto& self) {
        auto& hop = self.hop;
        return std::tie(self.flow, hop.next, hop.advert, hop.slack, hop.sideways, hop.offered_at);
    }
};

template <>
struct Fields<mesh::old::Place> {
    static auto of(auto& self) {
        auto& [format, lifetime, recent_senders, neighbours, ways_down] = self;
        return std::tie(format, lifetime, recent_senders, neighbours, ways_down);
    }
};

}  // namespace punctual
