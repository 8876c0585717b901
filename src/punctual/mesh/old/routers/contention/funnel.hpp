#pragma once

#include "punctual/mesh/old/graph/way.hpp"

// What a way up costs in air time when every frame contends. The prices draw traffic together into full frames.
namespace punctual::mesh::old::funnel {

/// What a node tells of its path up.
struct Path {
    /// The mean time to its end for a message that nobody holds back.
    double mean_ms = 0;
    /// The tries that one more small frame causes along it. A busy relay has a frame going anyway, so this is low
    /// through relays that are already in use.
    double extra_tries = 0;
    /// The shares of their time that its nodes lose to failed tries and busy channels, added up.
    double waste = 0;
};

RouterState encode(const Path& path);
/// The path from `way`'s neighbour on.
Path path_beyond(const Way& way);
/// The path from here, if tries to `way`'s neighbour succeed with `chance`, and one more frame in causes
/// 1 / `sharing` of a frame out.
Path path_through(const Way& way, double chance, double sharing);

/// The air time, in milliseconds, that a frame of this many messages costs after it has reached `way`'s neighbour.
double cost_beyond(const Way& way, double messages);
/// The same for getting it there.
double cost_of_hop(double chance, double messages);

}  // namespace punctual::mesh::old::funnel
