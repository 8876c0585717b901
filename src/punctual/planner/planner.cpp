#include "punctual/planner/planner.hpp"

#include "punctual/planner/excerpt.hpp"

namespace punctual::planner {
namespace {

// The search for terms needs no reasons. A mesh that takes longer to form may lose an offer by this.
constexpr Duration brief_settling = 25s;

/// Each step is one run in which every flow that was not admitted asks for less.
std::vector<std::optional<Terms>> find_terms(const Plant& plant, const std::vector<Trial>& trials,
                                             const Scenario& scenario, const PlanOptions& options) {
    const std::size_t flows = plant.directory.flows.size();
    std::vector<std::optional<Terms>> found(flows);
    std::vector asked(offer_steps, found);
    for (std::size_t i = 0; i < flows; ++i) {
        const auto failed =
            std::find_if(trials.rbegin(), trials.rend(), [&](const Trial& trial) { return !trial.admitted[i]; });
        if (failed == trials.rend() || !depends_on_terms(failed->obstacle(i).cause)) continue;
        const FlowSpec& spec = plant.directory.flows[i].spec;
        const auto& path = failed->findings.flows[i].path;
        const auto terms = terms_to_try(spec, failed->obstacle(i).cause, path ? path->bound : std::nullopt);
        for (std::size_t step = 0; step < offer_steps; ++step) {
            if (terms[step] != Terms{spec.deadline, spec.q}) asked[step][i] = terms[step];
        }
    }
    if (asked.back() == found) return found;
    std::vector<Run> steps;
    steps.reserve(offer_steps);
    for (const auto& terms : asked) steps.push_back({"offer", with_terms(plant, terms), scenario});
    const std::vector<Trial> tried = run_trials("Weaker terms", steps, options);
    for (std::size_t step = 0; step < offer_steps; ++step) {
        for (std::size_t i = 0; i < flows; ++i) {
            if (tried[step].admitted[i] && !found[i]) found[i] = asked[step][i];
        }
    }
    return found;
}

}  // namespace

Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options) {
    const Watched hardest = watched(scenario, options);
    Plan plan{.watched_from = hardest.from};
    const Scenario whole = scenario.value_or(Scenario{});
    for (const Event& event : whole.events) plan.later_events += event.at >= hardest.from + hardest.length ? 1 : 0;
    const auto run = [&](std::string_view batch, const Plant& tried) {
        std::vector<Run> runs{{"quiet", tried, watched(std::nullopt, options).part}};
        if (scenario) runs.push_back({"scenario", tried, hardest.part});
        return run_trials(batch, runs, options);
    };
    plan.trials = run("The plant as it is", plant);
    Scenario brief = excerpt(whole, hardest.from, hardest.length, brief_settling);
    brief.seed = options.seed;
    plan.offers = confirm_offers(plant, plan.trials, find_terms(plant, plan.trials, brief, options),
                                 [&](const Plant& weaker) { return run("With the offers taken", weaker); });
    if (options.headroom) plan.headroom = find_headroom(plant, plan.trials.front(), plan.trials.back(), options);
    return plan;
}

}  // namespace punctual::planner
