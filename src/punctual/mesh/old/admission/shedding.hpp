#pragma once

#include <boost/container/flat_map.hpp>

#include "punctual/core/flow.hpp"

namespace punctual::mesh::old {

/// Stops whole flows where they enter the mesh, as soon as their path's level passes their standing. They return once
/// it is well below again. One that is shed again stays out for longer, so nothing chatters.
class Shedding {
public:
    /// A `harmless` flow has no promise to chatter with and takes little air, so it returns as soon as it may.
    bool is_shed(Instant now, FlowId flow, double standing, double level, bool harmless = false);

private:
    struct State {
        Instant out_until = Instant::min();
        Duration penalty{};
        bool shed = false;
    };

    boost::container::flat_map<FlowId, State> flows_;
};

}  // namespace punctual::mesh::old
