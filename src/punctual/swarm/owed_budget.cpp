#include "punctual/swarm/owed_budget.hpp"

#include <algorithm>

#include "punctual/controller/status.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::swarm {
namespace {

constexpr Duration receipt_wait = 1s;
// A lost reading is dated by an earlier one, whose age every hop has rounded up, and by the least gap since.
constexpr Duration dating_doubt = 250ms;
constexpr std::int64_t commands_in_an_outage = 6;

/// An alarm's first reading may follow the one before it at once.
std::int64_t most_in_an_outage(const FlowSpec& flow) {
    return flow.direction == Direction::up ? notice / flow.min_period + 2 : commands_in_an_outage;
}

/// How often in `span` the sensor forgets what it has sent.
std::int64_t sensor_restarts(const Trial& trial, const FlowSpec& flow, Span span) {
    const auto own = [&](std::size_t device) { return trial.plant.directory.devices[device].address == flow.device; };
    return std::ranges::count_if(trial.scenario.events, [&](const Event& event) {
        const auto* off = std::get_if<event::PowerOff>(&event.what);
        return off != nullptr && flow.direction == Direction::up && span.holds(TrueTime{event.at}) &&
               std::ranges::any_of(off->devices, own);
    });
}

Mishap::Kind pause_of(Party party) {
    return party == Party::primary ? Mishap::Kind::controller_paused : Mishap::Kind::standby_paused;
}

bool stops(const Mishap& mishap, Party party) {
    if (party == Party::primary) return mishap.stops_the_controller();
    return mishap.kind == Mishap::Kind::standby_off || mishap.kind == Mishap::Kind::standby_paused;
}

/// How often in `span` the sensor, or the controller, forgets what was under way.
std::int64_t restarts(const Trial& trial, const FlowSpec& flow, Party party, Span span) {
    return sensor_restarts(trial, flow, span) + std::ranges::count_if(trial.mishaps, [&](const Mishap& mishap) {
               return stops(mishap, party) && span.holds(TrueTime{mishap.at});
           });
}

/// The controller stops in `span` while it lacks its gateways. If the flow was about to return as they went, they still
/// have its escrow.
bool strands_escrow(const Trial& trial, const FlowSpec& flow, Party party, const StateLog& states, Span span) {
    return std::ranges::any_of(trial.mishaps, [&](const Mishap& mishap) {
        if (!stops(mishap, party) || !span.holds(TrueTime{mishap.at})) return false;
        const std::string cause = states.cause(flow.id, TrueTime{mishap.at});
        return cause == name(Cause::no_replica) || cause == name(Cause::no_gateway);
    });
}

/// When the controller wakes from the last pause that begins in `span`.
std::optional<TrueTime> wakes(const Trial& trial, Party party, Span span) {
    std::optional<TrueTime> last;
    for (const Mishap& mishap : trial.mishaps) {
        if (mishap.kind == pause_of(party) && span.holds(TrueTime{mishap.at}))
            last = std::max(last, std::optional(mishap.span().until));
    }
    return last;
}

/// The time between two messages that were on time.
struct Gap {
    Span span;
    std::int64_t lost = 0;
    std::int64_t promised = 0;
    std::int64_t nearly_promised = 0;  ///< With those that were sent too close to a promise to be told from it.
    std::int64_t early = 0;  ///< Of the promised, those that the flow stayed admitted for more than 2 s after.
    std::int64_t admissions = 0;
    std::int64_t restarts = 0;
};

/// A sensor that broke its rate in a gap may have done so in the promised part, for all that a controller can tell.
FlowSpec at_its_real_rate(const Trial& trial, FlowSpec flow, Span span) {
    for (const Pace& alarm : events_of(trial.plant.directory, trial.scenario, number(flow.id)).alarms) {
        if (alarm.span.from < span.until && span.from < alarm.span.until)
            flow.min_period = std::min(flow.min_period, alarm.period);
    }
    return flow;
}

/// Whether the sensor's later reports show that it kept its period in `span`, so that no alarm may stay assumed.
bool shows_that_it_was_calm(const Trial& trial, const FlowSpec& flow, Span span) {
    return flow.direction == Direction::up && sensor_restarts(trial, flow, {span.from, end_of_time}) == 0 &&
           events_of(trial.plant.directory, trial.scenario, number(flow.id)).alarms.empty();
}

std::int64_t most_charged(const Trial& trial, const FlowSpec& declared, Party party, const Gap& gap) {
    if (gap.admissions == 0 || (gap.lost == 0 && gap.restarts == 0)) return 0;
    const FlowSpec at_worst = at_its_real_rate(trial, declared, gap.span);
    FlowSpec flow = at_worst;
    const bool calm = shows_that_it_was_calm(trial, flow, gap.span);
    if (calm) flow.min_period = flow.period;
    // A paused controller was last told that the flow is admitted, so it may count all that it slept through.
    const std::optional<TrueTime> woke = wakes(trial, party, gap.span);
    // If the sensor restarted too, no serial says how many that was.
    if (woke && sensor_restarts(trial, flow, gap.span) > 0)
        return std::max(gap.lost, (*woke - gap.span.from) / flow.min_period) + most_in_an_outage(flow);
    const std::int64_t known = woke ? gap.lost : gap.promised;
    if (gap.restarts > 0) return known + std::max(gap.admissions, gap.restarts) * most_in_an_outage(flow);
    // A command whose own sending causes a mark was promised, though the record has both at one instant.
    if (flow.direction == Direction::down) return std::min(gap.lost, known + gap.admissions);
    // Which of the lost readings were sent before a mark is known only to within one at each end.
    // Heartbeats may have counted the early ones, and say nothing of the 2 s of silence that followed.
    const std::int64_t of_any_sensor =
        std::max(known + 2 * gap.admissions, gap.early + gap.admissions * most_in_an_outage(at_worst));
    return std::min(calm && !woke ? gap.nearly_promised : gap.lost, of_any_sensor);
}

std::int64_t outage_reserve(const FlowSpec& flow) {
    const std::int64_t budget = miss_budget(flow);
    if (flow.direction == Direction::down) return std::min(most_in_an_outage(flow), budget);
    // However small the budget, it must cover the readings that can be sent before any news of them is due.
    const std::int64_t unseen = (flow.deadline + std::min(flow.period, notice)) / flow.min_period + 2;
    return std::min({most_in_an_outage(flow), budget, std::max(budget * 3 / 4, unseen)});
}

/// What may be charged for the time between two messages that arrived. One such span does not touch the next.
struct Charge {
    Span span;
    std::int64_t misses = 0;
};

std::int64_t total_in(const std::vector<Charge>& charges, Span span = {TrueTime::min(), TrueTime::max()}) {
    std::int64_t total = 0;
    for (const Charge& charge : charges) total += span.holds(charge.span.from) ? charge.misses : 0;
    return total;
}

/// The most promised misses that a careful controller may hold against a flow. That is more than really missed: lost
/// readings have no time stamps, and nobody knows what was sent just before a restart.
/// A standby's are of a sensor, and as the primary sees them: it charges its own losses to an escrow that it can't
/// settle.
std::vector<Charge> chargeable_misses(const Trial& trial, const FlowSpec& flow, const Ledger& ledger, Party party,
                                      const StateLog& states, TrueTime now) {
    const std::vector<Ledger::Message>& messages = ledger.messages(flow.id);
    const auto had = [&](const Ledger::Message& message) {
        return party == Party::primary ? on_time(flow, message) : message.handed_over.at(number(party)).has_value();
    };
    const auto arrived = [&](const Ledger::Message& message) { return on_time(flow, message) && had(message); };
    const auto promised = [&](const Ledger::Message& message) {
        return !had(message) && states.admitted(flow.id, message.sent);
    };
    const auto nearly_promised = [&](const Ledger::Message& message) {
        return !had(message) &&
               !states.admissions(flow.id, {message.sent - dating_doubt, message.sent + dating_doubt}).empty();
    };
    const auto early = [&](const Ledger::Message& message) {
        return promised(message) && states.admitted(flow.id, message.sent + notice);
    };
    auto gap_end = std::make_reverse_iterator(std::ranges::lower_bound(messages, now, {}, &Ledger::Message::sent));
    std::vector<Charge> charges;
    // Back through the window, from each message that was on time to the one before it.
    for (std::int64_t age = 0; age < window_messages; ++age) {
        const auto before = std::find_if(gap_end, messages.rend(), arrived);
        const Span span{before == messages.rend() ? TrueTime{} : before->sent, now};
        const Gap gap{span,
                      before - gap_end,
                      std::count_if(gap_end, before, promised),
                      std::count_if(gap_end, before, nearly_promised),
                      std::count_if(gap_end, before, early),
                      std::ssize(states.admissions(flow.id, span)),
                      restarts(trial, flow, party, span)};
        std::int64_t charged = most_charged(trial, flow, party, gap);
        if (gap.admissions == 0 && strands_escrow(trial, flow, party, states, span)) charged += most_in_an_outage(flow);
        if (charged > 0) charges.push_back({{span.from, span.until - 1us}, charged});
        if (before == messages.rend()) break;
        age += gap.restarts > 0 ? 0 : gap.lost;
        now = before->sent;
        gap_end = std::next(before);
    }
    return charges;
}

}  // namespace

std::int64_t miss_budget(const FlowSpec& flow) {
    return static_cast<std::int64_t>((1 - flow.q) * window_messages + 1e-6);
}

bool on_time(const FlowSpec& flow, const Ledger::Message& message) {
    if (flow.direction == Direction::up) return message.handed_over.at(number(Party::primary)).has_value();
    return message.acknowledged && *message.acknowledged <= message.sent + flow.deadline + receipt_wait;
}

bool has_budget_left(const Trial& trial, const FlowSpec& flow, const Ledger& ledger, const StateLog& states,
                     TrueTime now, const StateLog* inherited) {
    const std::vector<Charge> own = chargeable_misses(trial, flow, ledger, Party::primary, states, now);
    std::vector<Charge> others;
    if (inherited != nullptr) others = chargeable_misses(trial, flow, ledger, Party::standby, *inherited, now);
    Spans outages;
    for (const Charge& charge : own) outages.push_back(charge.span);
    for (const Charge& charge : others) outages.push_back(charge.span);
    // A reading that both controllers missed is one miss. But in a split, each may miss those that the other gets.
    std::int64_t charged = 0;
    for (const Span& outage : joined(outages)) {
        const auto either_missed = [&](const Ledger::Message& message) {
            const auto missed = [&](Party party, const StateLog& told) {
                return !message.handed_over.at(number(party)) && told.admitted(flow.id, message.sent);
            };
            return outage.holds(message.sent) && (missed(Party::primary, states) || missed(Party::standby, *inherited));
        };
        const std::int64_t real =
            inherited != nullptr ? std::ranges::count_if(ledger.messages(flow.id), either_missed) : 0;
        charged += std::max({total_in(own, outage), total_in(others, outage), real});
    }
    return miss_budget(flow) - charged >= outage_reserve(flow);
}

bool outruns_what_is_left(const Trial& trial, const FlowSpec& flow, const Ledger& ledger, const StateLog& states,
                          TrueTime now) {
    if (flow.direction == Direction::up) return false;
    const std::int64_t awaited = std::ranges::count_if(ledger.messages(flow.id), [&](const Ledger::Message& message) {
        return message.sent <= now && on_time(flow, message) && message.acknowledged > now;
    });
    return awaited < miss_budget(flow) &&
           awaited >= miss_budget(flow) - total_in(chargeable_misses(trial, flow, ledger, Party::primary, states, now));
}

}  // namespace punctual::swarm
