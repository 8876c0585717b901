#pragma once

#include <optional>
#include <vector>

#include "punctual/planner/headroom.hpp"

namespace punctual::planner {

/// A pair <D, q>.
struct Terms {
    Duration deadline{};
    double q = 0;

    bool operator==(const Terms&) const = default;
};

struct Plan {
    std::vector<Trial> trials;  ///< Quiet, and then the scenario if there is one.
    /// For each flow that some trial did not admit, weaker terms on which the last trial did, if any were found.
    std::vector<std::optional<Terms>> offers;
    /// Where the watched seconds begin in the scenario as it was given.
    Duration watched_from{};
    std::size_t later_events = 0;  ///< The scenario's events that begin after the watched seconds.
    std::optional<Headroom> headroom;
};

/// Runs the real protocol in the simulator.
Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options);

}  // namespace punctual::planner
