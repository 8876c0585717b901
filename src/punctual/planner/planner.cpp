#include "punctual/planner/planner.hpp"

#include <fmt/format.h>

#include "punctual/planner/excerpt.hpp"
#include "punctual/planner/offer_search.hpp"

namespace punctual::planner {
namespace {

/// Searches for offers that go on in branches, beside this process's own work. The progress shown is that of the
/// first search that is not done, since they get the cores first.
class Searches {
public:
    using Search = std::function<Offers(const PlanOptions&)>;

    explicit Searches(const PlanOptions& options) : options_(options) {}

    std::size_t start(const Search& search) {
        const auto work = [&](const sim::Branches::Tell& tell) {
            PlanOptions own = options_;
            own.progress = [&](std::string_view batch, double done) { tell(fmt::format("{:f} {}", done, batch)); };
            return packed(search(own));
        };
        return branches_.start(work, [this, number = started_++](const std::string& news) {
            if (number == 0 || branches_.has_ended(number - 1))
                options_.progress(news.substr(news.find(' ') + 1), std::stod(news));
        });
    }

    /// For this process's own work.
    PlanOptions meanwhile() {
        PlanOptions own = options_;
        own.progress = [this](std::string_view batch, double done) {
            branches_.listen(false);
            if (branches_.running() == 0) options_.progress(batch, done);
        };
        return own;
    }

    Offers result(std::size_t number) { return unpacked_offers(branches_.result(number)); }

private:
    const PlanOptions& options_;
    std::size_t started_ = 0;
    sim::Branches branches_;
};

}  // namespace

Plan make_plan(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options,
               const std::function<void(const Plan&)>& on_trial) {
    const Watched hardest = watched(scenario, options);
    Plan plan{.watched_from = hardest.from};
    const Scenario whole = scenario.value_or(Scenario{});
    for (const Event& event : whole.events) plan.later_events += event.at >= hardest.from + hardest.length ? 1 : 0;

    // The headroom's alarms all begin from one cold start. Without lasting conditions, that is the quiet run's too.
    const Run quiet{"quiet", plant, watched(std::nullopt, options).part};
    Run calm = quiet;
    calm.scenario.events = lasting_conditions(hardest.part);
    const bool quiet_is_calm = options.headroom && calm.scenario.events.empty();
    Batch quiet_run("The quiet plant", options);
    Batch scenario_run("The scenario", options);
    if (!quiet_is_calm) quiet_run.start(quiet);
    // On one core, the scenario would hold the quiet plant's answer up.
    const bool side_by_side = options.jobs > 1;
    if (scenario && side_by_side) scenario_run.start({"scenario", plant, hardest.part});
    std::optional<Trunk> trunk;
    if (options.headroom) trunk.emplace(calm, options).grow(calm.scenario.score_from);
    if (quiet_is_calm) quiet_run.start(*trunk, quiet.name, quiet.scenario);
    plan.trials.push_back(quiet_run.trial(0));
    on_trial(plan);
    if (scenario) {
        if (!side_by_side) scenario_run.start({"scenario", plant, hardest.part});
        plan.trials.push_back(scenario_run.trial(0));
        on_trial(plan);
    }

    Searches searches(options);
    const std::size_t terms =
        searches.start([&](const PlanOptions& own) { return find_weaker_terms(plant, scenario, plan.trials, own); });
    const std::size_t rates =
        searches.start([&](const PlanOptions& own) { return find_slower_rates(plant, scenario, plan.trials, own); });
    if (trunk)
        plan.headroom = find_headroom(plant, plan.trials.front(), plan.trials.back(), *trunk, searches.meanwhile());
    trunk.reset();
    plan.offers = searches.result(terms);
    plan.rates = searches.result(rates);
    return plan;
}

}  // namespace punctual::planner
