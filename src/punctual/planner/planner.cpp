#include "punctual/planner/planner.hpp"

#include <future>

#include "punctual/planner/excerpt.hpp"
#include "punctual/planner/offers.hpp"
#include "punctual/scenario/flow_events.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::planner {
namespace {

// By then every flow is decided, and so has a reason if it is refused.
constexpr Duration full_settling = 60s;
// Offers need no reasons. A mesh that takes longer to form may lose an offer by this, and can't gain one.
constexpr Duration brief_settling = 25s;

Trial run_trial(const std::string& name, const Plant& plant, const Scenario& scenario, const std::string& router) {
    Trial trial{name, scenario, *sim::Simulation(plant, scenario, {.router = router}).finish().findings};
    for (std::size_t i = 0; i < trial.findings.flows.size(); ++i) {
        const report::FlowFindings& found = trial.findings.flows[i];
        // A flow that opens or closes while it is watched can't be admitted throughout.
        const bool comes_and_goes = !events_of(plant.directory, scenario, i).opens.empty();
        trial.admitted.push_back(found.held || (comes_and_goes && found.marks == 0 && !found.last.is_mark()));
    }
    return trial;
}

std::future<Trial> start_trial(std::string name, Plant plant, Scenario scenario, std::string router) {
    return std::async(std::launch::async, run_trial, std::move(name), std::move(plant), std::move(scenario),
                      std::move(router));
}

/// Each step is one run in which every flow that was not admitted asks for less.
void find_offers(Plan& plan, const Plant& plant, const Scenario& scenario, const std::string& router) {
    std::vector<Plant> steps(offer_steps, plant);
    std::vector<std::size_t> asking;
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        const auto failed = std::find_if(plan.trials.rbegin(), plan.trials.rend(),
                                         [&](const Trial& trial) { return !trial.admitted[i]; });
        if (failed == plan.trials.rend()) continue;
        const report::FlowFindings& found = failed->findings.flows[i];
        if (found.last.cause == "never_heard") continue;
        asking.push_back(i);
        const auto terms = terms_to_try(plant.directory.flows[i].spec, found);
        for (std::size_t step = 0; step < offer_steps; ++step) {
            FlowSpec& spec = steps[step].directory.flows[i].spec;
            spec.deadline = terms[step].deadline;
            spec.q = terms[step].q;
        }
    }
    if (asking.empty()) return;
    std::array<std::future<Trial>, offer_steps> runs;
    for (std::size_t step = 0; step < offer_steps; ++step) {
        runs[step] = start_trial("offer", steps[step], scenario, router);
    }
    for (std::size_t step = 0; step < offer_steps; ++step) {
        const Trial trial = runs[step].get();
        for (const std::size_t i : asking) {
            const FlowSpec& spec = steps[step].directory.flows[i].spec;
            const bool weaker = spec != plant.directory.flows[i].spec;
            if (trial.admitted[i] && weaker && !plan.offers[i]) plan.offers[i] = Terms{spec.deadline, spec.q};
        }
    }
}

}  // namespace

Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Scenario quiet;
    const Scenario& hardest = scenario ? *scenario : quiet;
    const bool as_scored = scenario && !options.watch;
    const Duration briefly = options.watch.value_or(quiet_watch);
    const Duration from = as_scored ? hardest.score_from : moment_of_interest(hardest);
    const Duration length = as_scored ? hardest.score_until - from : briefly;
    Plan plan{.offers = std::vector<std::optional<Terms>>(plant.directory.flows.size()), .watched_from = from};
    for (const Event& event : hardest.events) plan.later_events += event.at >= from + length ? 1 : 0;
    const auto watched = [&](const Scenario& whole, Duration watch, Duration settling) {
        Scenario part = excerpt(whole, from, watch, settling);
        part.seed = options.seed;
        return part;
    };
    std::vector<std::future<Trial>> runs;
    runs.push_back(start_trial("quiet", plant, watched(quiet, briefly, full_settling), options.router));
    // With all the time before its scored seconds, this is the very run that `sim` makes.
    const Duration settling = as_scored ? std::max(from, full_settling) : full_settling;
    if (scenario) runs.push_back(start_trial("scenario", plant, watched(*scenario, length, settling), options.router));
    for (auto& run : runs) plan.trials.push_back(run.get());
    find_offers(plan, plant, watched(hardest, length, brief_settling), options.router);
    return plan;
}

}  // namespace punctual::planner
