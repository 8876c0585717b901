#include "punctual/planner/offer_search.hpp"

#include "punctual/planner/batch.hpp"
#include "punctual/planner/excerpt.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::planner {
namespace {

// The search for terms needs no reasons, so a mesh that forms within the second of these times gets only the first.
constexpr Duration brief_settling = 25s;
constexpr Duration quick_forming = 20s;
// The search tries each period shortened by this. A rate that only just fits fails on about two seeds in five.
constexpr double period_margin = 0.75;

/// What the flow at this place may ask for instead, the nearest first, given the last trial that did not admit it, if
/// any.
using Choices = std::function<std::vector<Terms>(std::size_t flow, const Trial* failed)>;

using Step = std::vector<std::optional<Terms>>;

/// For each priority, the first step that admits about as many of its slower flows as any. Flows share their air, so
/// one that keeps a faster pace in an earlier step does so at the cost of the others.
std::map<std::uint8_t, std::size_t> first_steps_with_room(const Plant& plant, const std::vector<Step>& asked,
                                                          const std::vector<Trial>& tried) {
    std::map<std::uint8_t, std::vector<int>> admitted;
    for (std::size_t step = 0; step < asked.size(); ++step) {
        for (std::size_t i = 0; i < asked[step].size(); ++i) {
            if (!asked[step][i].value_or(Terms{}).min_period || !tried[step].admitted[i]) continue;
            ++admitted.try_emplace(plant.directory.flows[i].spec.priority, asked.size()).first->second[step];
        }
    }
    std::map<std::uint8_t, std::size_t> firsts;
    for (const auto& [priority, counts] : admitted) {
        const double enough = enough_share * std::ranges::max(counts);
        firsts[priority] = std::ranges::find_if(counts, [&](int count) { return count >= enough; }) - counts.begin();
    }
    return firsts;
}

Duration fastest_pace(const Plant& plant, const Scenario& scenario, std::size_t flow) {
    Duration pace = plant.directory.flows[flow].spec.period;
    for (const auto& alarm : events_of(plant.directory, scenario, flow).alarms) pace = std::min(pace, alarm.period);
    return pace;
}

/// The last device before the flow's gateway.
std::size_t last_relay(const Trial& trial, std::size_t flow) {
    const DeviceIndexes& way = trial.traffic.ways[flow];
    return way.at(std::max<std::size_t>(way.size(), 2) - 2);
}

/// A flow that is out where others are shed may be short of room too, whichever rule has marked it.
std::string_view cause_for_rates(const Trial& trial, std::size_t flow) {
    for (std::size_t other = 0; other < trial.admitted.size(); ++other) {
        if (trial.obstacle(other).cause == "shed" && last_relay(trial, other) == last_relay(trial, flow)) return "shed";
    }
    return trial.obstacle(flow).cause;
}

/// The admitted flows that take all the room of shed ones which have no offer: they pass the same last relay, are no
/// slower and no more important, and are in no loop.
std::set<std::size_t> rivals_of_unserved(const Plant& plant, const Trial& trial, const Offers& offers) {
    const std::vector<FlowEntry>& flows = plant.directory.flows;
    std::map<std::size_t, FlowIndexes> by_last_relay;
    std::vector<Duration> paces;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        by_last_relay[last_relay(trial, i)].push_back(i);
        paces.push_back(fastest_pace(plant, trial.scenario, i));
    }
    std::set<std::size_t> rivals;
    for (const auto& [relay, sharing] : by_last_relay) {
        for (const std::size_t shed : sharing) {
            if (trial.admitted[shed] || offers.terms[shed] || trial.obstacle(shed).cause != "shed") continue;
            for (const std::size_t other : sharing) {
                if (trial.admitted[other] && flows[other].loop.empty() && paces[other] <= paces[shed] &&
                    flows[other].spec.priority >= flows[shed].spec.priority)
                    rivals.insert(other);
            }
        }
    }
    return rivals;
}

/// How many of the flows that the trial did not admit have an offer.
std::size_t served(const Trial& trial, const Offers& offers) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < offers.terms.size(); ++i) count += offers.terms[i] && !trial.admitted[i] ? 1 : 0;
    return count;
}

class OfferSearch {
public:
    OfferSearch(const Plant& plant, const std::optional<Scenario>& scenario, const std::vector<Trial>& trials,
                const PlanOptions& options)
        : plant_(plant),
          trials_(trials),
          options_(options),
          is_brief_(trials.front().findings.formed_at <= quick_forming) {
        const Watched hardest = watched(scenario, options);
        scenario_ = is_brief_ ? excerpt(scenario.value_or(Scenario{}), hardest.from, hardest.length, brief_settling)
                              : hardest.part;
        scenario_.seed = options.seed;
    }

    Offers offer(std::string_view batch, const Choices& choices) {
        return confirm_offers(plant_, trials_, find_terms(batch, choices),
                              [this](const Plant& offered) { return run_again(offered); });
    }

private:
    /// Each step is one run in which every flow that was not admitted asks for less.
    std::vector<std::optional<Terms>> find_terms(std::string_view batch, const Choices& choices) {
        const std::size_t flows = plant_.directory.flows.size();
        std::vector<std::optional<Terms>> found(flows);
        std::vector<Step> asked;
        for (std::size_t i = 0; i < flows; ++i) {
            const auto failed =
                std::find_if(trials_.rbegin(), trials_.rend(), [&](const Trial& trial) { return !trial.admitted[i]; });
            if (failed != trials_.rend() && !depends_on_terms(failed->obstacle(i).cause)) continue;
            const FlowSpec& spec = plant_.directory.flows[i].spec;
            const std::vector<Terms> terms = choices(i, failed != trials_.rend() ? &*failed : nullptr);
            for (std::size_t step = 0; step < terms.size(); ++step) {
                if (terms[step] == Terms{spec.deadline, spec.q}) continue;
                asked.resize(std::max(asked.size(), step + 1), found);
                asked[step][i] = terms[step];
            }
        }
        steps_.clear();
        for (Step terms : asked) {
            for (std::optional<Terms>& each : terms) {
                if (each && each->min_period) each->min_period = scaled(*each->min_period, period_margin);
            }
            const Plant offered = with_terms(plant_, terms);
            steps_.push_back({trials_.back().name, offered, at_offered_rates(scenario_, plant_, offered)});
        }
        tried_ = run_trials(batch, steps_, options_);
        std::map<std::uint8_t, std::size_t> first_steps = first_steps_with_room(plant_, asked, tried_);
        for (std::size_t step = 0; step < tried_.size(); ++step) {
            for (std::size_t i = 0; i < flows; ++i) {
                if (step < first_steps[plant_.directory.flows[i].spec.priority]) continue;
                if (tried_[step].admitted[i] && !found[i]) found[i] = asked[step][i];
            }
        }
        return found;
    }

    /// The plan's own runs, of a plant with other terms. The search may have made the last of them already.
    [[nodiscard]] std::vector<Trial> run_again(const Plant& offered) const {
        const auto same = std::ranges::find_if(steps_, [&](const Run& step) {
            return !is_brief_ && std::ranges::equal(step.plant.directory.flows, offered.directory.flows, {},
                                                    &FlowEntry::spec, &FlowEntry::spec);
        });
        std::vector<Run> runs;
        runs.reserve(trials_.size());
        for (const Trial& trial : trials_)
            runs.push_back({trial.name, offered, at_offered_rates(trial.scenario, plant_, offered)});
        if (same != steps_.end()) runs.pop_back();
        std::vector<Trial> again = run_trials("With the offers taken", runs, options_);
        if (same != steps_.end()) again.push_back(tried_[static_cast<std::size_t>(same - steps_.begin())]);
        return again;
    }

    const Plant& plant_;
    const std::vector<Trial>& trials_;
    const PlanOptions& options_;
    bool is_brief_;
    Scenario scenario_;       ///< Of the search's runs.
    std::vector<Run> steps_;  ///< Of the last search.
    std::vector<Trial> tried_;
};

}  // namespace

Offers find_weaker_terms(const Plant& plant, const std::optional<Scenario>& scenario, const std::vector<Trial>& trials,
                         const PlanOptions& options) {
    return OfferSearch(plant, scenario, trials, options)
        .offer("Weaker terms", [&](std::size_t flow, const Trial* failed) {
            if (failed == nullptr) return std::vector<Terms>();
            return terms_to_try(plant.directory.flows[flow].spec, failed->obstacle(flow).cause,
                                failed->findings.flows[flow].bound);
        });
}

Offers find_slower_rates(const Plant& plant, const std::optional<Scenario>& scenario, const std::vector<Trial>& trials,
                         const PlanOptions& options) {
    OfferSearch search(plant, scenario, trials, options);
    const auto slower = [&](std::size_t flow, const Trial& trial, std::string_view cause) {
        std::vector<Terms> rates =
            rates_to_try(plant.directory.flows[flow].spec, cause, fastest_pace(plant, trial.scenario, flow));
        // A budget is reckoned from the declared pace, and needs no messages.
        if (cause != "budget_spent")
            std::erase_if(rates, [&](const Terms& terms) { return terms.min_period > longest_period_to_try(trial); });
        return rates;
    };
    const Choices own_rates = [&](std::size_t flow, const Trial* failed) {
        return failed != nullptr ? slower(flow, *failed, cause_for_rates(*failed, flow)) : std::vector<Terms>();
    };
    Offers own = search.offer("Slower rates", own_rates);
    const std::set<std::size_t> rivals = rivals_of_unserved(plant, trials.back(), own);
    if (rivals.empty()) return own;
    const Offers shared = search.offer("Shared rates", [&](std::size_t flow, const Trial* failed) {
        return rivals.contains(flow) ? slower(flow, trials.back(), "shed") : own_rates(flow, failed);
    });
    return served(trials.back(), shared) > served(trials.back(), own) ? shared : own;
}

}  // namespace punctual::planner
