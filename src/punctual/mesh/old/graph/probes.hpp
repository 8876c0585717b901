#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/graph/uplinks.hpp"

namespace punctual::mesh::old {

/// Chooses links to try with an empty frame: those that might be worth using, but of which little is known or nothing
/// lately. The acknowledgement brings the signal strength on that link's channel, and the neighbour's present rank.
class Probes {
public:
    Probes(Instant now, Neighbours& neighbours, Uplinks& uplinks, Random& random)
        : neighbours_(neighbours), uplinks_(uplinks), random_(random), taken_at_(now) {}

    /// The node has joined, or moved in the graph.
    void restart(Instant now);
    /// There may be new links to learn.
    void wake(Instant now) { due_ = std::min(due_, now + random_.between(10ms, 300ms)); }
    [[nodiscard]] Instant due() const { return due_; }
    /// The neighbour to probe now, if any.
    Neighbour* take(Instant now);

private:
    Neighbour* choose(Instant now);

    Neighbours& neighbours_;
    Uplinks& uplinks_;
    Random& random_;
    double allowance_ = 0;
    Instant taken_at_;
    Instant due_ = never;
    Instant next_refresh_ = Instant::min();
};

}  // namespace punctual::mesh::old
