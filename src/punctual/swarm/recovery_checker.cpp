#include "punctual/swarm/recovery_checker.hpp"

#include <algorithm>

#include "punctual/controller/status.hpp"
#include "punctual/swarm/limits_of_promises.hpp"
#include "punctual/swarm/lost_stores.hpp"
#include "punctual/swarm/owed_budget.hpp"

namespace punctual::swarm {
namespace {

constexpr Duration time_to_return = 60s;
constexpr Duration time_to_decide = 10s;
constexpr Duration watched = 10s;
constexpr Duration longest_trial = 20s;
// A marginal flow is often held in one run by luck.
constexpr std::size_t calm_variants = 3;

bool ends_without_a_first_gateway(const Trial& trial) {
    return !trial.relistings.empty() && std::ranges::any_of(trial.gateways(), [&](std::size_t gateway) {
        return std::ranges::count(trial.options.spare_gateways, gateway) == 0 &&
               std::ranges::count(trial.relistings.back().gateways, gateway) == 0;
    });
}

}  // namespace

RecoveryChecker::RecoveryChecker(const Trial& trial, const Ledger& ledger, const StateLog& states,
                                 const StateLog& standbys_states, Failures& failures)
    : trial_(trial),
      ledger_(ledger),
      states_(states),
      standbys_states_(standbys_states),
      failures_(failures),
      end_(end_of_sending(trial.scenario)),
      faults_{end_, TrueTime{}} {
    const auto cover = [&](Span span) {
        faults_ = {std::min(faults_.from, span.from), std::max(faults_.until, span.until)};
    };
    for (const Event& event : trial.scenario.events) {
        // Heavy flows stay open, and the others have the usual time to be rid of them.
        const bool stays_open = std::holds_alternative<event::Open>(event.what) && !event.lasts;
        cover(stays_open ? Span{TrueTime{event.at}, TrueTime{event.at}} : span_of(event));
    }
    for (const Mishap& mishap : trial.mishaps) cover(mishap.span());
}

void RecoveryChecker::check() {
    if (faults_.until > end_ - watched - time_to_return - trial_.linger) return;
    const TrueTime due = faults_.until + time_to_return + trial_.linger;
    std::vector<FlowEntry> flows = trial_.plant.directory.flows;
    std::ranges::stable_sort(flows, {}, [](const FlowEntry& flow) { return flow.spec.priority; });
    for (const FlowEntry& flow : flows) {
        const std::string cause = states_.cause(flow.spec.id, due);
        const bool blames_gateways = cause == name(Cause::no_gateway) || cause == name(Cause::no_replica);
        const Spans lives = events_of(trial_.plant.directory, trial_.scenario, number(flow.spec.id)).lives();
        if (blames_gateways && std::ranges::any_of(lives, [&](Span life) { return life.holds(due); }))
            failures_.add("stale_cause",
                          fmt::format("{} blames gateways that work, {}: {}", flow.name, at_time(due), cause));
        const auto open_for_long = [&](Span life) { return life.holds(due - time_to_decide) && life.holds(due); };
        if (states_.pending(flow.spec.id, due) && std::ranges::any_of(lives, open_for_long))
            failures_.add("undecided", fmt::format("{} is still pending {}", flow.name, at_time(due)));
        // A heavy flow that does fit is its equal.
        if (!trial_.heavy_flows.empty() && flow.spec.priority == lowest_priority) continue;
        const FlowId id = flow.spec.id;
        const auto has_a_path = [&](const CalmRun& calm) { return calm.holds_with_ease(id); };
        const auto carries = [&](const CalmRun& calm) { return calm.carries_in_last(id, watched); };
        const Party commander = commander_for(flow.spec);
        // The standby's commands are a load that the flow did not have before the faults, and its gateway may have
        // left.
        const bool as_before = commander == Party::primary && !ends_without_a_first_gateway(trial_);
        if (carries_nothing_any_more(id) && (as_before || in_calm_runs(commander, carries))) {
            if (excuse_as_shed(commander, flow.spec, end_)) continue;
            failures_.add("stuck", fmt::format("{} worked before the faults, and carries nothing after them: {}",
                                               flow.name, states_.cause(id, end_)));
        } else if (stays_marked_with_budget_left(flow.spec) && in_calm_runs(commander, has_a_path)) {
            if (excuse_as_shed(commander, flow.spec, due)) continue;
            failures_.add("not_readmitted", fmt::format("{} has a path and budget, and is not back {}: {}", flow.name,
                                                        at_time(due), states_.cause(id, due)));
        }
    }
}

bool RecoveryChecker::is_closed(const FlowSpec& flow) const {
    return !events_of(trial_.plant.directory, trial_.scenario, number(flow.id)).opens.empty();
}

bool RecoveryChecker::carries_nothing_any_more(FlowId flow) const {
    const auto count = [&](Span span, auto which) {
        return std::ranges::count_if(ledger_.messages(flow), [&](const Ledger::Message& message) {
            return span.holds(message.sent) && which(message);
        });
    };
    const auto scripted = [](const Ledger::Message& message) { return message.issuer == Party::primary; };
    const auto arrived = [](const Ledger::Message& message) { return message.arrived(); };
    const Span before{TrueTime{15s}, faults_.from - 3s};
    const Span after{end_ - watched, end_};
    const bool worked = count(before, scripted) >= 8 && count(before, arrived) >= count(before, scripted);
    return worked && count(after, scripted) >= 8 && count(after, arrived) == 0;
}

/// A return counts if it lasts 10 s. A mark after that is news, and no longer the faults' doing.
bool RecoveryChecker::stays_marked_with_budget_left(const FlowSpec& flow) const {
    const TrueTime due = faults_.until + time_to_return + trial_.linger;
    // A return also counts if it lasts until a mark that earlier misses force.
    for (const Span& back : states_.admissions(flow.id, {faults_.until, due + watched})) {
        const bool is_return = back.from > faults_.until && back.from <= due;
        if (is_return && outruns_what_is_left(trial_, flow, ledger_, states_, back.until)) return false;
    }
    const std::string cause = states_.cause(flow.id, due);
    if (cause == name(Cause::budget_spent) && may_pay_for_lost_disks(flow, due - longest_trial)) return false;
    const bool inherits = cause == name(Cause::budget_spent) && may_inherit_from_standby(flow);
    // The record lacks a standby's commands, so the primary is believed on a valve. A sensor's charge is worked out.
    const bool the_standbys =
        cause == name(Cause::other_controller) ? trial_.standby : inherits && flow.direction == Direction::down;
    const auto has_budget = [&](TrueTime at) {
        return has_budget_left(trial_, flow, ledger_, states_, at, inherits ? &standbys_states_ : nullptr);
    };
    return !is_closed(flow) && !the_standbys &&
           !states_.admitted_for(flow.id, watched, {faults_.until, due + watched}) && has_budget(due - longest_trial) &&
           has_budget(due);
}

/// The loss of most disks spends a budget until a window of messages has followed (docs/promises.md).
bool RecoveryChecker::may_pay_for_lost_disks(const FlowSpec& flow, TrueTime at) const {
    const Span since_the_loss{wired_side_is_whole(trial_), at};
    const auto follows = [&](const Ledger::Message& message) {
        return since_the_loss.holds(message.sent) && on_time(flow, message);
    };
    return loses_most_disks(trial_) && std::ranges::count_if(ledger_.messages(flow.id), follows) < window_messages;
}

/// Whether the primary has had cause to take the standby's account of the flow (docs/promises.md).
bool RecoveryChecker::may_inherit_from_standby(const FlowSpec& flow) const {
    if (!trial_.standby) return false;
    const auto was_the_standbys = [&](const FlowEntry& valve) {
        return (flow.direction == Direction::up || valve.spec.id == flow.id) &&
               ledger_.ever_in_charge(Party::standby, valve.spec.id);
    };
    if (std::ranges::any_of(trial_.plant.directory.flows, was_the_standbys) ||
        std::ranges::count(trial_.mishaps, Mishap::Kind::controller_off, &Mishap::kind) > 0)
        return true;
    return flow.direction == Direction::up && (states_.was_marked_for(flow.id, name(Cause::no_gateway)) ||
                                               states_.was_marked_for(flow.id, name(Cause::no_replica)));
}

/// Who commands in the calm runs that a flow is compared with: whoever has most of the valves at the end. But those
/// runs have only the primary's marks, so they can say nothing of its own valves unless it commands.
Party RecoveryChecker::commander_for(const FlowSpec& judged) const {
    const auto the_standbys = [&](const FlowSpec& valve) {
        return trial_.standby && states_.cause(valve.id, end_) == name(Cause::other_controller);
    };
    if (judged.direction == Direction::down && !the_standbys(judged)) return Party::primary;
    int lead = 0;
    for (const FlowEntry& flow : trial_.plant.directory.flows) {
        if (flow.spec.direction == Direction::down) lead += the_standbys(flow.spec) ? 1 : -1;
    }
    return lead > 0 ? Party::standby : Party::primary;
}

/// Which flows of one priority give way in an overloaded plant is a matter of chance, but how many is not.
/// Flows are judged in the order of their priorities.
bool RecoveryChecker::excuse_as_shed(Party commander, const FlowSpec& flow, TrueTime at) {
    const auto sheds_no_more = [&](const CalmRun& calm) { return calm.shed(flow.priority) <= still_shed_; };
    const bool excused = states_.cause(flow.id, at) == name(Cause::shed) && !in_calm_runs(commander, sheds_no_more);
    still_shed_ += excused ? 1 : 0;
    return excused;
}

bool RecoveryChecker::in_calm_runs(Party commander, const Test& holds) {
    std::deque<CalmRun>& played = calm_runs_.at(number(commander));
    for (std::size_t variant = 0; variant < calm_variants; ++variant) {
        if (variant == played.size()) played.emplace_back(trial_, variant, commander);
        if (!holds(played[variant])) return false;
    }
    return true;
}

}  // namespace punctual::swarm
