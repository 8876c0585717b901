#include "punctual/swarm/limits_of_promises.hpp"

#include <algorithm>

#include "punctual/swarm/lost_stores.hpp"
#include "punctual/swarm/owed_budget.hpp"

namespace punctual::swarm {
namespace {

/// Whether anything happens in `span` that could hold up a flow's messages, other than its own alarms.
bool disturbed(const Trial& trial, FlowId flow, Span span) {
    const auto overlaps = [&](Span fault) { return fault.from < span.until && span.from < fault.until; };
    const auto disturbs = [&](const Event& event) {
        const auto* alarm = std::get_if<event::Alarm>(&event.what);
        const bool harmless = (alarm != nullptr && alarm->flows == FlowIndexes{number(flow)}) ||
                              std::holds_alternative<event::ClockStep>(event.what) ||
                              std::holds_alternative<event::Open>(event.what);
        return !harmless && overlaps(span_of(event));
    };
    return std::ranges::any_of(trial.scenario.events, disturbs) ||
           std::ranges::any_of(trial.mishaps, [&](const Mishap& mishap) {
               return mishap.kind != Mishap::Kind::standby_off && overlaps(mishap.span());
           });
}

/// From the start of an excess until the controller is handed a reading that came too soon, but for 2 s at most.
Span unheard(const FlowSpec& flow, const std::vector<Ledger::Message>& messages, TrueTime start) {
    Span span{start, start + notice};
    for (std::size_t i = 1; i < messages.size(); ++i) {
        const auto& handed_over = messages[i].handed_over.at(number(Party::primary));
        if (handed_over && messages[i - 1].sent >= start && messages[i].sent - messages[i - 1].sent < flow.min_period)
            span.until = std::min(span.until, *handed_over);
    }
    return span;
}

}  // namespace

TrueTime wired_side_is_whole(const Trial& trial) {
    TrueTime whole{};
    for (const Span& trouble : gateway_troubles(trial)) whole = std::max(whole, trouble.until);
    for (const Mishap& mishap : trial.mishaps) {
        if (mishap.kind != Mishap::Kind::replays && mishap.kind != Mishap::Kind::replaced)
            whole = std::max(whole, mishap.span().until);
    }
    return whole;
}

bool overdrawn_only_by_its_excess(const Trial& trial, std::string_view name, const Ledger& ledger,
                                  const StateLog& states) {
    const auto& flows = trial.plant.directory.flows;
    const auto entry = std::ranges::find(flows, name, &FlowEntry::name);
    if (entry == flows.end() || entry->spec.direction == Direction::down) return false;
    const FlowSpec& flow = entry->spec;
    const std::vector<Ledger::Message>& messages = ledger.messages(flow.id);
    std::vector<Span> unforeseen;
    for (const Pace& alarm : events_of(trial.plant.directory, trial.scenario, number(flow.id)).alarms) {
        const Span span = unheard(flow, messages, alarm.span.from);
        // A flow may still be admitted 2 s after a fault broke its path.
        if (alarm.period < flow.min_period && disturbed(trial, flow.id, {span.from - notice, span.until}))
            unforeseen.push_back(span);
    }

    const auto budget = static_cast<std::size_t>(miss_budget(flow));
    std::vector<std::size_t> misses;
    for (std::size_t i = 0; i < messages.size(); ++i) {
        const TrueTime sent = messages[i].sent;
        if (on_time(flow, messages[i]) || !states.admitted(flow.id, sent)) continue;
        const bool excess = !misses.empty() && sent - messages[misses.back()].sent < flow.min_period;
        if (excess && std::ranges::any_of(unforeseen, [&](const Span& span) { return span.holds(sent); })) continue;
        misses.push_back(i);
        if (misses.size() > budget && i - misses[misses.size() - 1 - budget] < window_messages) return false;
    }
    return !unforeseen.empty();
}

bool applies(report::Rule rule, std::string_view name, const Trial& trial) {
    using report::Rule;
    const auto is_that_valve = [&](const FlowEntry& flow) {
        return flow.name == name && flow.spec.direction == Direction::down;
    };
    // A controller that stops sends no commands, and starts from pending. Other checkers judge the states of each life.
    const bool needs_one_life =
        rule == Rule::flicker || rule == Rule::bad_state || rule == Rule::undecided ||
        (rule == Rule::bad_record && std::ranges::any_of(trial.plant.directory.flows, is_that_valve));
    return !needs_one_life || std::ranges::none_of(trial.mishaps, &Mishap::stops_the_controller);
}

}  // namespace punctual::swarm
