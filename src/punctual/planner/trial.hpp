#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "punctual/mesh/station_config.hpp"
#include "punctual/planner/traffic.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/report/findings.hpp"

namespace punctual::sim {
class Simulation;
}

namespace punctual::planner {

inline constexpr Duration quiet_watch = 15s;
/// By then every flow is decided, and so has a reason if it is refused.
inline constexpr Duration full_settling = 60s;
/// A plant, or a cell, carries its load if this share of the messages is promised and on time.
inline constexpr double enough_share = 0.97;
/// Two shares that differ by less than this are within the scatter of runs.
inline constexpr double share_scatter = 0.01;

struct PlanOptions {
    std::uint64_t seed = 1;
    /// How long a flow must stay admitted. Without it, `quiet_watch` when quiet, and all of a scenario's scored
    /// seconds.
    std::optional<Duration> watch;
    bool headroom = true;
    std::size_t jobs = 2;  ///< Runs at a time. No answer depends on it.
    /// Told how far each batch of runs has come, from 0 to 1, on the caller's thread.
    std::function<void(std::string_view batch, double done)> progress = [](std::string_view, double) {};
};

struct Run {
    std::string name;
    Plant plant;
    Scenario scenario;
};

/// One simulated run of a plant.
struct Trial {
    std::string name;
    Scenario scenario;  ///< As it was run.
    report::Findings findings;
    std::vector<bool> admitted;  ///< For each flow: it was admitted for as long as it was watched.
    Traffic traffic;

    [[nodiscard]] double watched_s() const { return to_seconds(scenario.score_until - scenario.score_from); }
    [[nodiscard]] std::size_t count_admitted() const {
        return static_cast<std::size_t>(std::ranges::count(admitted, true));
    }
    /// Why a flow was not admitted: its dearest mark, or else the state that it was left in.
    [[nodiscard]] const report::Change& obstacle(std::size_t flow) const;
};

/// Runs the real protocol in the simulator. The trials are in the order of the runs.
std::vector<Trial> run_trials(std::string_view batch, const std::vector<Run>& runs, const PlanOptions& options);

/// Of a run that is still under way. It has no traffic.
Trial trial_so_far(const sim::Simulation& simulation, Span watched);

/// Promised and on time, of those sent; 1 if none was.
double promised_share(const report::Counts& counts);

/// The loops with a flow that was not admitted throughout.
std::set<std::string> lost_loops(const Plant& plant, const Trial& trial);

}  // namespace punctual::planner
