#pragma once

#include <boost/container/flat_map.hpp>

#include "punctual/core/flow.hpp"
#include "punctual/mesh/admission/congestion.hpp"

namespace punctual::mesh {

/// Keeps the mesh from the cliff of overload, by stopping whole flows at their sources.
///
/// Each priority bears only so much waste on its path. Above that limit pressure builds up on a flow, the faster the
/// worse things are, until it gives way. How much it takes depends on the flow's standing, so flows leave one by one
/// and no more leave than must. Well below the limit they return in the opposite order. Between the two nothing moves
/// while the overload lasts, so nothing chatters.
///
/// The flows of a control loop have one standing, so they leave and return together.
class Shedding {
public:
    /// How things stand with one flow.
    struct Case {
        const FlowSpec& flow;
        Duration pace;   ///< The time between its readings just now.
        bool spare;      ///< Its grant is for spare air only.
        Duration bound;  ///< The forecast of its delay.
        const Congestion& path;
        bool away = false;       ///< It takes a longer path than usual, to another gateway.
        bool evacuated = false;  ///< That is because its own has died, so its whole cell does.
    };

    bool is_shed(Instant now, const Case& asked);
    /// Flows were shed for a path that they no longer take. They return within seconds, one by one.
    void on_better_path(Instant now);

private:
    struct State {
        Instant asked_at;
        Instant out_until;
        Instant calm_since;
        Instant freed_at = never;  ///< When it got a better path, if it was shed then.
        Duration penalty{};
        double pressure = 0;  ///< To leave, or once it is shed, to return.
        bool shed = false;
    };

    static void weigh_leaving(Instant now, State& state, double seconds, const Case& asked);
    static bool may_return(Instant now, State& state, double seconds, const Case& asked);

    boost::container::flat_map<FlowId, State> flows_;
};

}  // namespace punctual::mesh
