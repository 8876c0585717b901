#pragma once

#include "punctual/mesh/link/hop_watch.hpp"
#include "punctual/mesh/old/graph/topology.hpp"

namespace punctual::mesh::old {

/// Feeds a HopWatch with the node's tries, and makes the further ones that it asks for.
class Prober {
public:
    Prober(HopWatch& watch, Topology& topology, Radios& radios) : watch_(watch), topology_(topology), radios_(radios) {}

    /// Returns whether it was a probe.
    bool on_try(Instant now, const Try& ended);
    /// Call it when a probe is due and all radios are idle. False if the hop has no way left to try.
    bool send(Instant now, const Advert& advert);

private:
    struct Probe {
        std::uint8_t radio = 0;
        HopWatch::Hop hop;
    };

    [[nodiscard]] Ways ways_of(Instant now, HopWatch::Hop hop);

    HopWatch& watch_;
    Topology& topology_;
    Radios& radios_;
    std::optional<Probe> under_way_;
};

}  // namespace punctual::mesh::old
