#pragma once

#include "punctual/swarm/history_checker.hpp"
#include "punctual/swarm/installer.hpp"
#include "punctual/swarm/replayer.hpp"
#include "punctual/swarm/shared_budget.hpp"
#include "punctual/swarm/state_checker.hpp"
#include "punctual/swarm/state_log.hpp"
#include "punctual/swarm/tag_checker.hpp"
#include "punctual/swarm/trial.hpp"
#include "punctual/swarm/witness.hpp"

namespace punctual::swarm {

struct Outcome {
    Failures failures;
    /// How much there was to check, by name. Keeping every promise proves little if nothing was promised.
    std::map<std::string, std::uint64_t> tally;
    Report report;
};

/// A simulation of a trial, with every checker on it.
class CheckedRun {
public:
    explicit CheckedRun(Trial trial);

    [[nodiscard]] sim::Simulation& simulation() { return simulation_; }
    [[nodiscard]] const Ledger& ledger() const { return ledger_; }
    /// Only if the trial has one.
    [[nodiscard]] sim::ControllerNode& standby() { return *standby_; }

    /// Runs to the end. A broken invariant in any node is a failure too.
    Outcome finish();

private:
    [[nodiscard]] sim::Options watched_options();
    [[nodiscard]] Scenario scenario_to_judge() const;
    void schedule(const Mishap& mishap);
    /// Parts a controller from the gateways at these places.
    void schedule_cut(const Mishap& mishap, sim::ControllerNode& controller, const DeviceIndexes& gateways);
    void schedule_lost_stores();
    void relist(const DeviceIndexes& listed);
    void schedule_history_queries();
    void tally_history(Outcome& outcome) const;

    Trial trial_;
    Failures failures_;
    Ledger ledger_{trial_.plant.directory, failures_};
    StateLog states_;
    StateChecker primarys_lives_{"primary", failures_};
    StateChecker standbys_lives_{"standby", failures_};
    TagChecker tags_{failures_};
    RollbackWitnesses rollback_witnesses_;
    Replayer replayer_{trial_.scenario.seed};
    Witness witness_{ledger_, [this] { return simulation_.now(); }};
    SharedBudget shared_budget_{[this] { return simulation_.now(); }};
    sim::Simulation simulation_{trial_.plant, scenario_to_judge(), watched_options()};
    HistoryChecker history_{trial_, simulation_, ledger_, rollback_witnesses_, failures_};
    sim::ControllerNode* standby_ = nullptr;
    std::map<std::size_t, TrueTime> backed_up_at_;
    std::map<std::size_t, TrueTime> came_in_at_;  ///< Of the gateways that were added to the lists, or brought back.
    std::optional<Installer> installer_;
};

}  // namespace punctual::swarm
