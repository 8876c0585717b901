#pragma once

#include "punctual/planner/trial.hpp"
#include "punctual/sim/branches.hpp"
#include "punctual/sim/simulation.hpp"

// Runs the real protocol in the simulator. Each run has a process of its own, which sleeps until a core is free.
namespace punctual::planner {

/// A plant that is simulated in this process, from its cold start up to where its futures part.
class Trunk {
public:
    /// `options` must outlive it.
    Trunk(const Run& run, const PlanOptions& options);

    /// Runs on to just before that time, and shows its progress.
    void grow(Duration until);
    /// For use in a branch: runs `future`, with a core to itself.
    std::string play(const std::function<std::string(sim::Simulation&)>& future);

private:
    friend class Batch;

    /// Goes on with that scenario to its end, and keeps telling how many seconds it has come.
    Trial finish(const Scenario& scenario, const sim::Branches::Tell& tell);

    const PlanOptions& options_;
    Plant plant_;
    TrafficMeter meter_;
    sim::Simulation simulation_;
};

/// Runs that are made side by side, and whose progress is shown as one.
class Batch {
public:
    /// `options` must outlive it.
    Batch(std::string_view name, const PlanOptions& options) : name_(name), options_(options) {}

    /// From a cold start.
    void start(const Run& run);
    /// From where the trunk is. The scenario is the trunk's, or one for `Simulation::go_on_with`.
    void start(Trunk& trunk, const std::string& name, const Scenario& scenario);

    /// Waits for one of the runs, by the order of their starts.
    Trial trial(std::size_t run);
    std::vector<Trial> trials();

private:
    void add(const std::string& name, const Scenario& scenario, Duration length,
             const std::function<Trial(const sim::Branches::Tell&)>& run);

    std::string name_;
    const PlanOptions& options_;
    std::vector<Scenario> scenarios_;
    Duration length_{};           ///< The simulated time of all runs.
    std::vector<Duration> done_;  ///< Of each.
    sim::Branches branches_;
};

/// Each from a cold start. The trials are in the order of the runs.
std::vector<Trial> run_trials(std::string_view batch, const std::vector<Run>& runs, const PlanOptions& options);

}  // namespace punctual::planner
