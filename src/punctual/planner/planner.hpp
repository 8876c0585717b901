#pragma once

#include <optional>
#include <string>
#include <vector>

#include "punctual/mesh/station_config.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/report/findings.hpp"

namespace punctual::planner {

inline constexpr Duration quiet_watch = 15s;

struct PlanOptions {
    std::string router{router_names().front()};
    std::uint64_t seed = 1;
    /// How long a flow must stay admitted. Without it, `quiet_watch` when quiet, and all of a scenario's scored
    /// seconds.
    std::optional<Duration> watch;
};

/// A pair <D, q>.
struct Terms {
    Duration deadline{};
    double q = 0;

    bool operator==(const Terms&) const = default;
};

/// One simulated run of the plant.
struct Trial {
    std::string name;   ///< "quiet" or "scenario".
    Scenario scenario;  ///< As it was run.
    report::Findings findings;
    std::vector<bool> admitted;  ///< For each flow: it was admitted for as long as it was watched.
};

struct Plan {
    std::vector<Trial> trials;  ///< Quiet, and then the scenario if there is one.
    /// For each flow that some trial did not admit, weaker terms on which the last trial did, if any were found.
    std::vector<std::optional<Terms>> offers;
    /// Where the watched seconds begin in the scenario as it was given.
    Duration watched_from{};
    std::size_t later_events = 0;  ///< The scenario's events that begin after the watched seconds.
};

/// Runs the real protocol in the simulator, two runs at a time.
Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options);

}  // namespace punctual::planner
