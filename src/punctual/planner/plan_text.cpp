#include "punctual/planner/plan_text.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "punctual/planner/advice.hpp"
#include "punctual/planner/sizing_text.hpp"
#include "punctual/record/names.hpp"
#include "punctual/report/cause_titles.hpp"
#include "punctual/report/summary.hpp"

namespace punctual::planner {
namespace {

using report::Json;

std::string reason_of(const Plant& plant, const Trial& trial, std::size_t flow) {
    return planning_reason(plant, trial.scenario, plant.directory.flows[flow].spec, trial.obstacle(flow));
}

Json outcome_json(const Plant& plant, const Trial& trial, std::size_t flow, const Names& names) {
    const Findings::Flow& found = trial.findings.flows[flow];
    Json outcome{{"admitted", trial.admitted[flow]},
                 {"hops", found.hops > 0 ? Json(found.hops) : Json()},
                 {"bound_ms", found.bound ? Json(to_ms(*found.bound)) : Json()}};
    if (trial.admitted[flow]) return outcome;
    const report::Change& why = trial.obstacle(flow);
    outcome.update({{"cause", cause_of(why)},
                    {"blame", why.blame ? Json(names.of(why.blame)) : Json()},
                    {"reason", reason_of(plant, trial, flow)}});
    return outcome;
}

std::string terms_text(Duration deadline, double q) { return fmt::format("<{:g} ms, {}>", to_ms(deadline), q); }

std::optional<Duration> offered_period(const Plan& plan, std::size_t flow) {
    return flow < plan.rates.terms.size() ? plan.rates.terms[flow].value_or(Terms{}).min_period : std::nullopt;
}

std::string offer_text(const Plant& plant, const Plan& plan, std::size_t flow) {
    const auto proviso = [&](const Terms& terms) {
        const auto watchdog = longer_watchdog(plant, flow, terms);
        return watchdog ? fmt::format(" with watchdog_ms raised to {}", to_ms(*watchdog)) : "";
    };
    std::vector<std::string> offers;
    if (const auto& terms = plan.offers.terms[flow])
        offers.push_back(terms_text(terms->deadline, terms->q) + proviso(*terms));
    if (const auto period = offered_period(plan, flow))
        offers.push_back(fmt::format("its own terms at a message every {:g} ms", to_ms(*period)) +
                         proviso(*plan.rates.terms[flow]));
    return offers.empty() ? "and no weaker terms are offered"
                          : fmt::format("could have {}", fmt::join(offers, ", or "));
}

std::string trial_text(const Plant& plant, const Plan& plan, const Trial& trial) {
    std::map<std::string_view, std::vector<std::size_t>> by_cause;
    for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
        if (!trial.admitted[i]) by_cause[cause_of(trial.obstacle(i))].push_back(i);
    }
    std::string text;
    for (const auto& [cause, flows] : by_cause) {
        text += fmt::format("\n{}, {}: {}\n", trial.name, report::cause_title(cause), flows.size());
        for (const std::size_t i : flows) {
            const FlowEntry& flow = plant.directory.flows[i];
            text += fmt::format("  {} {} {}\n      {}\n", flow.name, terms_text(flow.spec.deadline, flow.spec.q),
                                offer_text(plant, plan, i), reason_of(plant, trial, i));
        }
    }
    return text;
}

Json totals_json(const Trial& trial) {
    return {{"admitted", trial.count_admitted()},
            {"not_admitted", trial.admitted.size() - trial.count_admitted()},
            {"loops", trial.findings.loops},
            {"loops_held", trial.findings.loops_held},
            {"promises_kept", trial.findings.promises_kept}};
}

/// The flows that the plan's trial admits, and its like with the offers does not.
std::set<std::string> displaced(const Plant& plant, const Plan& plan, const Offers& offers, std::size_t trial) {
    std::set<std::string> flows;
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        if (plan.trials[trial].admitted[i] && !offers.trials[trial].admitted[i])
            flows.insert(plant.directory.flows[i].name);
    }
    return flows;
}

/// `what` names the kind of offers.
std::string offers_text(const Plant& plant, const Plan& plan, const Offers& offers, std::string_view what) {
    if (offers.trials.empty()) return {};
    std::string text =
        offers.withdrawn
            ? fmt::format("No {} are offered, since those that were admitted left the plant worse off:\n", what)
            : fmt::format("With all the {} shown (to take only some, run plan again):\n", what);
    for (std::size_t i = 0; i < offers.trials.size(); ++i) {
        text += fmt::format("  {}: {}", offers.trials[i].name, totals_text(plant, offers.trials[i]));
        if (const auto flows = displaced(plant, plan, offers, i); !flows.empty())
            text += fmt::format("    no longer admitted: {}\n", first_few({flows.begin(), flows.end()}));
    }
    if (offers.in_vain > 0) text += fmt::format("  Flows that asked for less there too, in vain: {}\n", offers.in_vain);
    return text;
}

/// The admitted flows that the slower rates ask to slow down too.
std::string sharing_text(const Plant& plant, const Plan& plan) {
    std::string text;
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        const std::optional<Duration> period = offered_period(plan, i);
        if (period && std::ranges::all_of(plan.trials, [&](const Trial& trial) { return trial.admitted[i]; }))
            text += fmt::format("  {} to a message every {:g} ms\n", plant.directory.flows[i].name, to_ms(*period));
    }
    return text.empty() ? "" : "Those rates have room only if these admitted flows slow down too:\n" + text;
}

Json offers_json(const Plant& plant, const Plan& plan, const Offers& offers) {
    Json taken{{"withdrawn", offers.withdrawn}, {"in_vain", offers.in_vain}};
    for (std::size_t i = 0; i < offers.trials.size(); ++i)
        (taken[plan.trials[i].name] = totals_json(offers.trials[i]))["displaced"] = displaced(plant, plan, offers, i);
    return taken;
}

}  // namespace

std::string plan_json(const Plant& plant, const Plan& plan, const PlanOptions& options) {
    const Names names(plant.directory);
    Json result = heading_json(plant, options);
    result["watched_s"] = plan.trials.front().watched_s();
    for (const Trial& trial : plan.trials) result[trial.name] = totals_json(trial);
    if (!plan.offers.trials.empty()) result["with_offers"] = offers_json(plant, plan, plan.offers);
    if (!plan.rates.trials.empty()) result["with_rates"] = offers_json(plant, plan, plan.rates);
    if (plan.trials.size() > 1) {
        result["scenario"].update({{"watched_from_s", to_seconds(plan.watched_from)},
                                   {"watched_s", plan.trials.back().watched_s()},
                                   {"later_events", plan.later_events}});
    }
    if (plan.headroom) result["headroom"] = headroom_json(plant, *plan.headroom);
    Json& flows = result["flows"] = Json::array();
    for (std::size_t i = 0; i < plant.directory.flows.size(); ++i) {
        const FlowEntry& flow = plant.directory.flows[i];
        Json row{{"flow", flow.name}, {"deadline_ms", to_ms(flow.spec.deadline)}, {"q", flow.spec.q}};
        for (const Trial& trial : plan.trials) row[trial.name] = outcome_json(plant, trial, i, names);
        const auto& offer = plan.offers.terms[i];
        row["offer"] = offer ? Json{{"deadline_ms", to_ms(offer->deadline)}, {"q", offer->q}} : Json();
        const std::optional<Duration> period = offered_period(plan, i);
        row["rate"] =
            period ? Json{{"period_ms", to_ms(std::max(*period, flow.spec.period))}, {"min_period_ms", to_ms(*period)}}
                   : Json();
        for (const auto& [key, terms] :
             {std::pair{"offer", offer}, {"rate", period ? plan.rates.terms[i] : std::nullopt}}) {
            if (const auto watchdog = terms ? longer_watchdog(plant, i, *terms) : std::nullopt)
                row[key]["watchdog_ms"] = to_ms(*watchdog);
        }
        flows.push_back(std::move(row));
    }
    return report::json_text(result, 1) + '\n';
}

std::string admissions_text(const Plant& plant, const Plan& plan, const PlanOptions& options) {
    const Trial& trial = plan.trials.back();
    const bool quiet = plan.trials.size() == 1;
    std::string text = quiet ? heading_text(plant, options) + "Quiet"
                             : fmt::format("Scenario from {:g} to {:g} s", to_seconds(plan.watched_from),
                                           to_seconds(plan.watched_from) + trial.watched_s());
    text += fmt::format(": {} of {} flows admitted, {} of {} loops whole{}\n", trial.count_admitted(),
                        trial.admitted.size(), trial.findings.loops_held, trial.findings.loops, breach_text(trial));
    if (const auto loops = lost_loops(plant, trial); !loops.empty())
        text += fmt::format("  loops lost: {}\n", fmt::join(loops, ", "));
    std::vector<std::string> left_out;
    std::vector<std::string> untried;
    for (std::size_t i = 0; i < trial.admitted.size(); ++i) {
        if (!trial.admitted[i]) {
            left_out.push_back(plant.directory.flows[i].name);
        } else if (trial.findings.flows[i].last.state == report::State::pending) {
            untried.push_back(plant.directory.flows[i].name);
        }
    }
    if (!left_out.empty()) text += fmt::format("  not admitted: {}\n", first_few(left_out));
    if (!untried.empty())
        text += fmt::format("  counted, though not open or not decided by then: {}\n", first_few(untried));
    if (!quiet && plan.later_events > 0)
        text += fmt::format("Events that begin later, and so played no part: {}\n", plan.later_events);
    return text;
}

std::string details_text(const Plant& plant, const Plan& plan) {
    std::string text;
    for (const Trial& trial : plan.trials) text += trial_text(plant, plan, trial);
    const std::string taken = offers_text(plant, plan, plan.offers, "weaker terms") +
                              offers_text(plant, plan, plan.rates, "slower rates") + sharing_text(plant, plan);
    if (!taken.empty()) text += '\n' + taken;
    return plan.headroom ? text + headroom_text(plant, *plan.headroom) : text;
}

}  // namespace punctual::planner
