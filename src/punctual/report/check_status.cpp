#include <algorithm>

#include "punctual/report/flow_case.hpp"

namespace punctual::report {
namespace {

constexpr Duration shortest_mark = 2s;
constexpr Duration slice_length = 980ms;  // Short of a second, so that jitter can't put two 1 Hz messages in one.
constexpr std::size_t fewest_in_total_loss = 5;
constexpr TrueTime first_decision{60s};
constexpr Duration decision_time = 10s;

Spans clipped_union(const Spans& some, const Spans& others, const Scenario& scenario) {
    Spans all;
    for (const Spans* spans : {&some, &others}) {
        for (const Span& span : *spans) all.push_back(clipped(span, scenario));
    }
    return joined(all);
}

/// For each message, and for the end, how many before it were on time.
using Progress = PagedVector<std::size_t>;

Progress progress_of(const FlowCase& flow) {
    Progress progress(1);
    for (const Fate fate : flow.fates) progress.push_back(progress[progress.size() - 1] + (fate.on_time ? 1 : 0));
    return progress;
}

void check_silence(const FlowCase& flow, const Progress& on_time_before, Breaches& breaches) {
    const Sightings& sent = flow.rows.sent;
    // The end of the slice that starts at `start`, if half or more of it missed.
    const auto bad_slice_end = [&](std::optional<std::size_t> start) -> std::optional<std::size_t> {
        if (!start || *start >= sent.size()) return std::nullopt;
        const std::size_t end = place_of(sent, sent[*start].at + slice_length, *start);
        if (2 * (on_time_before[end] - on_time_before[*start]) > end - *start) return std::nullopt;
        return end;
    };
    for (std::size_t i = 0; i < sent.size(); ++i) {
        if (!flow.fates[i].promised_miss()) continue;
        const auto third = bad_slice_end(bad_slice_end(i));
        if (!third || !bad_slice_end(third)) continue;
        const TrueTime due = std::max(sent[*third].at, sent[i].at + 2s) + flow.flow.spec.deadline + telling;
        if (due <= TrueTime{flow.scenario.duration} && flow.rows.states.admitted_throughout(sent[i].at, due)) {
            breaches.add(Rule::silent, flow.flow.name, "missing from {} us on, and still admitted", in_us(sent[i].at));
            return;
        }
    }
}

// Where nothing gets through there is no doubt to allow for: the mark is due 2 s after the first miss was.
void check_total_loss(const FlowCase& flow, const Progress& on_time_before, Breaches& breaches) {
    const Sightings& sent = flow.rows.sent;
    for (std::size_t i = 0; i < sent.size(); ++i) {
        if (!flow.fates[i].promised_miss()) continue;
        const std::size_t end = place_of(sent, sent[i].at + notice + 1us, i);
        const bool lost = end - i >= fewest_in_total_loss && sent[end - 1].at - sent[i].at >= notice * 3 / 4 &&
                          on_time_before[end] == on_time_before[i];
        const TrueTime due = sent[i].at + flow.flow.spec.deadline + notice;
        if (lost && due <= TrueTime{flow.scenario.duration} && flow.rows.states.admitted_throughout(sent[i].at, due)) {
            breaches.add(Rule::silent, flow.flow.name, "nothing on time for 2 s from {} us, and still admitted",
                         in_us(sent[i].at));
            return;
        }
    }
}

void check_noticed(const FlowCase& flow, const Spans& outages, std::string_view lost, Breaches& breaches) {
    for (const auto& [from, until] : outages) {
        if (until > from + notice && flow.rows.states.ever(State::admitted, from + notice, until - 1us)) {
            breaches.add(Rule::unnoticed, flow.flow.name, "admitted more than 2 s after losing {} at {:g} s", lost,
                         in_seconds(from));
        }
    }
}

bool may_follow(State old, State next) {
    if (old == State::admitted) return next == State::degraded || next == State::closed;
    return next != State::pending || old == State::closed;
}

bool closed_unasked(const Change& change, const Spans& lives) {
    // Word of a closing may come after the flow has opened again.
    const auto just_ended = [&](Span life) {
        return life.until - telling <= change.at && change.at <= life.until + decision_time;
    };
    return change.state == State::closed &&
           std::ranges::any_of(lives, [&](Span life) { return life.holds(change.at); }) &&
           std::ranges::none_of(lives, just_ended);
}

void check_transitions(const FlowCase& flow, const Spans& lives, Breaches& breaches) {
    const std::string& name = flow.flow.name;
    const Change* mark = nullptr;
    for (const Change& change : flow.rows.states.changes()) {
        const Change& old = StateLog::before(change);
        if (change.state == State::unknown) {
            breaches.add(Rule::bad_record, name, "unknown state '{}' at {} us", change.state_text, in_us(change.at));
        } else if (change.state != old.state && old.state != State::unknown &&
                   (!may_follow(old.state, change.state) || closed_unasked(change, lives))) {
            breaches.add(Rule::bad_state, name, "{} to {} at {} us", old.state_text, change.state_text,
                         in_us(change.at));
        }
        if (change.state == State::degraded && mark == nullptr) mark = &change;
        if (change.state == State::admitted && mark != nullptr && change.at - mark->at < shortest_mark) {
            breaches.add(Rule::flicker, name, "degraded for only {} us at {} us", (change.at - mark->at).count(),
                         in_us(mark->at));
        }
        if (change.state == State::admitted || change.state == State::closed) mark = nullptr;
    }
}

void check_decided(const FlowCase& flow, const Spans& lives, const Spans& cuts, Breaches& breaches) {
    for (const Span& life : lives) {
        const TrueTime due = std::max(first_decision, life.from + decision_time);
        const bool never_heard = !cuts.empty() && cuts.front().from == TrueTime{} && due < cuts.front().until;
        const Change& then = flow.rows.states.at(due);
        const bool undecided = then.state == State::pending || then.state == State::closed ||
                               (never_heard && then.state == State::degraded);
        if (due < life.until && undecided) {
            breaches.add(Rule::undecided, flow.flow.name, "still {} at {:g} s", then.state_text, in_seconds(due));
        }
    }
}

void check_reasons(const FlowCase& flow, Breaches& breaches) {
    const auto unexplained = std::ranges::count_if(flow.rows.states.changes(), [](const Change& change) {
        return change.is_mark() && change.reason.find_first_not_of(" \t\n\v\f\r") == std::string::npos;
    });
    if (unexplained > 0) breaches.add(Rule::no_reason, flow.flow.name, "{} changes of state", unexplained);
}

}  // namespace

void check_status(const FlowCase& flow, Breaches& breaches) {
    Spans lives = flow.events.lives();
    for (Span& life : lives) life = clipped(life, flow.scenario);
    const Spans cuts = clipped_union(flow.events.stops, flow.events.cut_offs, flow.scenario);
    const Progress progress = progress_of(flow);
    check_silence(flow, progress, breaches);
    check_total_loss(flow, progress, breaches);
    check_noticed(flow, cuts, "its device", breaches);
    check_noticed(flow, clipped_union(flow.blackouts.dark, flow.blackouts.deaf, flow.scenario), "the gateways",
                  breaches);
    if (flow.flow.spec.direction == Direction::down)
        check_noticed(flow, clipped_union(flow.events.deaf_spells, {}, flow.scenario), "its way down", breaches);
    check_transitions(flow, lives, breaches);
    check_decided(flow, lives, cuts, breaches);
    check_reasons(flow, breaches);
}

}  // namespace punctual::report
