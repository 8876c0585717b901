#pragma once

#include <optional>
#include <vector>

#include "punctual/planner/headroom.hpp"
#include "punctual/planner/offers.hpp"

namespace punctual::planner {

struct Plan {
    std::vector<Trial> trials;  ///< Quiet, and then the scenario if there is one.
    Offers offers;
    Offers rates;  ///< Slower paces on the flows' own <D, q>, to be taken in place of the `offers`.
    /// Where the watched seconds begin in the scenario as it was given.
    Duration watched_from{};
    std::size_t later_events = 0;  ///< The scenario's events that begin after the watched seconds.
    std::optional<Headroom> headroom;
};

/// Runs the real protocol in the simulator. `on_trial` is given the plan so far each time that it has got one more of
/// its `trials`, which is long before the rest. No other thread may be running.
Plan make_plan(
    const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options,
    const std::function<void(const Plan&)>& on_trial = [](const Plan&) {});

}  // namespace punctual::planner
