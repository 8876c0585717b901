#include "punctual/planner/offers.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "punctual/planner/packing.hpp"
#include "punctual/plant/limits.hpp"

namespace punctual::planner {
namespace {

// Each round costs as much as the plan's own runs.
constexpr int most_rounds = 3;
/// In a plant of so many flows, some fall by chance in every run. A round that only leaves offers out then shows no
/// more than the last did.
constexpr std::size_t flows_for_chance = 1000;
/// If more of a large plant's offers fail in their last round, the others may have held by luck.
constexpr double most_in_vain = 0.25;

/// Up to a figure that an engineer would write. No message lives beyond `longest_life`, so more gains nothing.
Duration longer_deadline(const FlowSpec& flow, Duration least) {
    const Duration step = least <= 200ms ? 10ms : least <= 1s ? 50ms : 500ms;
    return std::max(flow.deadline, std::min((least + step - 1us) / step * step, longest_life));
}

/// Up to a figure that an engineer would write.
Duration longer_period(Duration least) {
    for (Duration decade = 100us;; decade *= 10) {
        for (const int tenths : {10, 20, 25, 50}) {
            if (tenths * decade >= least) return std::min(tenths * decade, from_ms(limits::period_ms.most));
        }
    }
}

double next_lower(double q) {
    constexpr std::array usual{0.999, 0.99, 0.95, 0.9, 0.8, 0.5};
    const auto* lower = std::ranges::find_if(usual, [&](double other) { return other < q; });
    return lower == usual.end() ? q : *lower;
}

/// Whether fewer flows are admitted down to some priority, or fewer loops are whole, or the share has fallen.
bool is_worse(const Plant& plant, const Trial& before, const Trial& after) {
    std::map<std::uint8_t, std::vector<int>> gains;
    for (std::size_t i = 0; i < before.admitted.size(); ++i)
        gains[plant.directory.flows[i].spec.priority].push_back(int{after.admitted[i]} - int{before.admitted[i]});
    int gained = 0;
    int changed = 0;
    for (const auto& [priority, own] : gains) {
        for (const int gain : own) {
            gained += gain;
            changed += std::abs(gain);
        }
        // Chance would move as many flows in as out, give or take the root of their number.
        const bool allows_for_chance = before.admitted.size() >= flows_for_chance && priority > 0;
        if (-gained > (allows_for_chance ? 2 * std::sqrt(changed) : 0)) return true;
    }
    return lost_loops(plant, after).size() > lost_loops(plant, before).size() ||
           promised_share(after.findings.counts) < promised_share(before.findings.counts) - share_scatter;
}

struct PackedOffers {
    std::vector<std::optional<Terms>> terms;
    std::vector<std::string> trials;
    std::size_t in_vain = 0;
    bool withdrawn = false;

    static auto fields(auto& self) { return std::tie(self.terms, self.trials, self.in_vain, self.withdrawn); }
};

}  // namespace

std::string packed(const Offers& offers) {
    PackedOffers all{offers.terms, {}, offers.in_vain, offers.withdrawn};
    for (const Trial& trial : offers.trials) all.trials.push_back(packed(trial));
    return pack(all);
}

Offers unpacked_offers(const std::string& bytes) {
    const auto all = unpack<PackedOffers>(bytes);
    Offers offers{all.terms, {}, all.in_vain, all.withdrawn};
    for (const std::string& trial : all.trials) offers.trials.push_back(unpacked_trial(trial));
    return offers;
}

bool depends_on_terms(std::string_view cause) {
    constexpr std::array unheard{"never_heard",  "device_silent", "no_route",
                                 "gateway_lost", "no_gateway",    "no_replica"};
    return std::ranges::count(unheard, cause) == 0;
}

std::vector<Terms> terms_to_try(const FlowSpec& flow, std::string_view cause, std::optional<Duration> bound) {
    // More time is no help to a flow whose window is too small to see an outage out.
    const bool short_of_budget = cause == "budget_spent";
    const Duration needed = std::max(flow.deadline, bound.value_or(0s));
    const Terms nearest = short_of_budget || flow.deadline >= longest_life
                              ? Terms{flow.deadline, next_lower(flow.q)}
                              : Terms{longer_deadline(flow, scaled(needed, 1.5)), flow.q};
    return {nearest, Terms{longer_deadline(flow, 4 * needed), next_lower(nearest.q)}};
}

std::vector<Terms> rates_to_try(const FlowSpec& flow, std::string_view cause, Duration pace) {
    constexpr std::array of_load{"shed", "busy_relay", "budget_spent"};
    // Other misses would only take longer to show at a slower pace, and the offer would be false.
    const bool is_rationed = cause == "missing" && flow.direction == Direction::down && flow.priority > 0;
    if (std::ranges::count(of_load, cause) == 0 && !is_rationed) return {};
    const auto every = [&](Duration period) { return Terms{flow.deadline, flow.q, std::max(flow.min_period, period)}; };
    // A budget is reckoned at the fastest pace that the flow declares, even if it never uses that.
    const bool declares_more = cause == "budget_spent" && flow.min_period < pace;
    return {every(declares_more ? pace : longer_period(2 * pace)), every(longer_period(5 * pace)),
            every(longer_period(10 * pace)), every(longer_period(20 * pace))};
}

Duration longest_period_to_try(const Trial& trial) {
    constexpr int least_messages = 5;
    return (trial.scenario.score_until - trial.scenario.score_from) / least_messages;
}

Scenario at_offered_rates(Scenario scenario, const Plant& plant, const Plant& offered) {
    std::vector<Event> slower;
    for (Event& event : scenario.events) {
        auto* alarm = std::get_if<event::Alarm>(&event.what);
        if (alarm == nullptr) continue;
        std::map<Duration, FlowIndexes> by_period;
        for (const std::size_t flow : alarm->flows) {
            const Duration least = offered.directory.flows[flow].spec.min_period;
            const bool is_offered = least != plant.directory.flows[flow].spec.min_period;
            by_period[is_offered ? std::max(alarm->period, least) : alarm->period].push_back(flow);
        }
        alarm->flows = std::move(by_period[alarm->period]);
        by_period.erase(alarm->period);
        for (auto& [period, flows] : by_period) slower.push_back({event.at, event.lasts, event::Alarm{flows, period}});
    }
    scenario.events.insert(scenario.events.end(), slower.begin(), slower.end());
    return scenario;
}

std::optional<Duration> longer_watchdog(const Plant& plant, std::size_t flow, const Terms& terms) {
    const FlowSpec& spec = plant.directory.flows[flow].spec;
    const Duration own = plant.directory.instruments.of(spec.id).watchdog;
    const Duration least = std::max(spec.period, terms.min_period.value_or(0us)) + terms.deadline;
    return own != 0us && own < least ? std::optional(least) : std::nullopt;
}

Plant with_terms(Plant plant, const std::vector<std::optional<Terms>>& terms) {
    for (std::size_t i = 0; i < terms.size(); ++i) {
        if (!terms[i]) continue;
        FlowSpec& flow = plant.directory.flows[i].spec;
        if (const auto watchdog = longer_watchdog(plant, i, *terms[i]))
            std::ranges::find(plant.directory.instruments.listed, flow.id, &Instrument::flow)->watchdog = *watchdog;
        flow.deadline = terms[i]->deadline;
        flow.q = terms[i]->q;
        flow.min_period = terms[i]->min_period.value_or(flow.min_period);
        flow.period = std::max(flow.period, flow.min_period);
    }
    return plant;
}

Offers confirm_offers(const Plant& plant, const std::vector<Trial>& before, std::vector<std::optional<Terms>> terms,
                      const std::function<std::vector<Trial>(const Plant&)>& run) {
    Offers offers{std::move(terms)};
    const auto any_left = [&] { return std::ranges::any_of(offers.terms, &std::optional<Terms>::has_value); };
    for (int round = 0; round < most_rounds && any_left() && (round == 0 || offers.in_vain > 0); ++round) {
        offers.trials = run(with_terms(plant, offers.terms));
        offers.in_vain = 0;
        const auto asked = static_cast<double>(std::ranges::count_if(offers.terms, &std::optional<Terms>::has_value));
        bool asks_anew = false;
        for (std::size_t i = 0; i < offers.terms.size(); ++i) {
            const auto admits = [&](const Trial& trial) { return trial.admitted[i]; };
            if (!offers.terms[i] || std::ranges::all_of(offers.trials, admits)) continue;
            // At its own pace again, it would take the room that the others' offers need.
            std::optional<Duration>& pace = offers.terms[i]->min_period;
            if (pace) pace = longer_period(2 * *pace);
            if (!pace || round + 1 == most_rounds || *pace > longest_period_to_try(before.back()))
                offers.terms[i].reset();
            ++offers.in_vain;
            asks_anew |= offers.terms[i].has_value();
        }
        if (asks_anew || offers.terms.size() < flows_for_chance || round + 1 == most_rounds) continue;
        if (static_cast<double>(offers.in_vain) > most_in_vain * asked) std::ranges::fill(offers.terms, std::nullopt);
        break;
    }
    if (!any_left()) return {std::move(offers.terms)};
    for (std::size_t i = 0; i < before.size(); ++i)
        offers.withdrawn = offers.withdrawn || is_worse(plant, before[i], offers.trials[i]);
    if (offers.withdrawn) std::ranges::fill(offers.terms, std::nullopt);
    return offers;
}

}  // namespace punctual::planner
