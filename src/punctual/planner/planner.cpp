#include "punctual/planner/planner.hpp"

#include "punctual/planner/excerpt.hpp"
#include "punctual/planner/offers.hpp"

namespace punctual::planner {
namespace {

// Offers need no reasons. A mesh that takes longer to form may lose an offer by this, and can't gain one.
constexpr Duration brief_settling = 25s;

/// Each step is one run in which every flow that was not admitted asks for less.
void find_offers(Plan& plan, const Plant& plant, const Scenario& scenario, const PlanOptions& options) {
    std::vector<Run> steps(offer_steps, {"offer", plant, scenario});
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
            FlowSpec& spec = steps[step].plant.directory.flows[i].spec;
            spec.deadline = terms[step].deadline;
            spec.q = terms[step].q;
        }
    }
    if (asking.empty()) return;
    const std::vector<Trial> trials = run_trials("Weaker terms", steps, options);
    for (std::size_t step = 0; step < offer_steps; ++step) {
        const Trial& trial = trials[step];
        for (const std::size_t i : asking) {
            const FlowSpec& spec = steps[step].plant.directory.flows[i].spec;
            const bool weaker = spec != plant.directory.flows[i].spec;
            if (trial.admitted[i] && weaker && !plan.offers[i]) plan.offers[i] = Terms{spec.deadline, spec.q};
        }
    }
}

}  // namespace

Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Watched hardest = watched(scenario, options);
    Plan plan{.offers = std::vector<std::optional<Terms>>(plant.directory.flows.size()), .watched_from = hardest.from};
    const Scenario whole = scenario.value_or(Scenario{});
    for (const Event& event : whole.events) plan.later_events += event.at >= hardest.from + hardest.length ? 1 : 0;
    std::vector<Run> runs{{"quiet", plant, watched(std::nullopt, options).part}};
    if (scenario) runs.push_back({"scenario", plant, hardest.part});
    plan.trials = run_trials("The plant as it is", runs, options);
    Scenario brief = excerpt(whole, hardest.from, hardest.length, brief_settling);
    brief.seed = options.seed;
    find_offers(plan, plant, brief, options);
    if (options.headroom) plan.headroom = find_headroom(plant, plan.trials.front(), plan.trials.back(), options);
    return plan;
}

}  // namespace punctual::planner
