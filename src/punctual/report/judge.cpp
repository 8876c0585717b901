#include "punctual/report/judge.hpp"

#include <algorithm>

#include "punctual/report/paths.hpp"

namespace punctual::report {
namespace {

constexpr Duration chatter_time = 60s;

Counts counts_of(const Fate& fate) {
    const auto one_if = [](bool holds) { return holds ? 1U : 0U; };
    return {1, one_if(fate.promised), one_if(fate.on_time), one_if(fate.promised && fate.on_time),
            one_if(fate.promised_miss() && fate.delay)};
}

}  // namespace

Counts& Counts::operator+=(const Counts& other) {
    sent += other.sent;
    promised += other.promised;
    on_time += other.on_time;
    kept += other.kept;
    late_receipts += other.late_receipts;
    return *this;
}

Judge::Judge(const Directory& directory, const Scenario& scenario)
    : scored_(scored_span(scenario)), steady_(steady_stretches(scenario)), cut_antennas_(directory, scenario) {
    findings_.moment_length = 100ms * std::chrono::ceil<std::chrono::hours>(scenario.duration).count();
    findings_.timeline.resize(static_cast<std::size_t>((scenario.duration - 1us) / findings_.moment_length) + 1);
}

void Judge::hear(FlowCase& flow, const FlowDrops& drops) {
    check_delivery(flow, findings_.breaches);
    check_probability(flow, findings_.breaches);
    check_relapses(flow, steady_, findings_.breaches);
    check_status(flow, findings_.breaches);
    check_offered(flow, findings_.breaches);
    cut_antennas_.hear(flow);

    FlowFindings& found = findings_.flows.emplace_back();
    found.alarmed = !flow.events.alarms.empty();
    found.held = flow.rows.states.admitted_throughout(scored_.from, scored_.until - 1us);
    found.last = flow.rows.states.at(scored_.until - 1us);
    found.drops = drops;
    Frequencies<Duration> delays;
    count_messages(flow, found, delays);
    count_runs(flow, found);
    count_marks(flow, found);
    count_state_changes(flow);
    describe_path(flow, scored_, found);
    add_to_groups(flow, found, delays);
    findings_.receipts += flow.receipts;
    findings_.prompt_receipts += flow.prompt_receipts;
    if (flow.flow.spec.direction == Direction::down) findings_.promised_commands += flow.promised;
}

void Judge::count_messages(const FlowCase& flow, FlowFindings& found, Frequencies<Duration>& delays) {
    const Sightings& sent = flow.rows.sent;
    const std::size_t first = place_of(sent, scored_.from);
    const std::size_t end = place_of(sent, scored_.until);
    for (std::size_t i = 0; i < sent.size(); ++i) {
        const Fate fate = flow.fates[i];
        const Counts one = counts_of(fate);
        const bool scored = first <= i && i < end;
        Moment& moment = moment_at(sent[i].at);
        moment.counts += one;
        if (flow.flow.spec.direction == Direction::down) moment.commands += one;
        if (scored) found.counts += one;
        if (!fate.delay) continue;
        ++moment.delays;
        moment.total_delay += *fate.delay;
        moment.longest_delay = std::max(moment.longest_delay, *fate.delay);
        if (scored) delays.add(*fate.delay);
    }
    found.delays = quantiles_of(delays);
}

void Judge::count_runs(const FlowCase& flow, FlowFindings& found) {
    std::uint64_t run = 0;
    for (const Fate fate : flow.fates) {
        run = fate.promised_miss() ? run + 1 : 0;
        if (run == 3) ++found.triple_misses;
        findings_.longest_miss_run = std::max(findings_.longest_miss_run, run);
    }
}

void Judge::count_marks(const FlowCase& flow, FlowFindings& found) {
    const Sightings& sent = flow.rows.sent;
    const auto held = flow.rows.states.during(scored_.from, scored_.until - 1us);
    std::set<const MarkTally*> counted;
    std::size_t dearest = 0;
    found.never_admitted = std::ranges::count(held, State::admitted, &Change::state) == 0 &&
                           place_of(sent, scored_.until) > place_of(sent, scored_.from);
    for (std::size_t i = 0; i < held.size(); ++i) {
        const Change& change = held[i];
        if (change.state == State::admitted || change.state == State::closed) continue;
        const std::size_t first = place_of(sent, std::max(change.at, scored_.from));
        const std::size_t messages =
            place_of(sent, i + 1 < held.size() ? held[i + 1].at : scored_.until, first) - first;
        if (!change.is_mark() && messages == 0) continue;
        MarkTally& tally = findings_.marks[{change.state_text, change.cause}];
        if (tally.example.empty()) tally.example = fmt::format("{}: {}", flow.flow.name, change.reason);
        if (i > 0) ++tally.marks;
        if (i > 0 && StateLog::loses_admission(change)) ++found.marks;
        if (counted.insert(&tally).second) ++tally.flows;
        tally.messages += messages;
        if (change.is_mark() && messages >= dearest) {
            dearest = messages;
            found.mark = change;
        }
    }
}

void Judge::count_state_changes(const FlowCase& flow) {
    ++findings_.timeline.front().state_changes[number(State::pending)];
    std::vector<TrueTime> losses;
    bool chatters = false;
    for (const Change& change : flow.rows.states.changes()) {
        auto& changes = moment_at(change.at).state_changes;
        --changes[number(StateLog::before(change).state)];
        ++changes[number(change.state)];
        if (!StateLog::loses_admission(change)) continue;
        if (losses.size() >= 2 && change.at - losses[losses.size() - 2] < chatter_time) chatters = true;
        losses.push_back(change.at);
    }
    if (chatters) ++findings_.chatter;
}

void Judge::add_to_groups(const FlowCase& flow, const FlowFindings& found, const Frequencies<Duration>& delays) {
    const FlowSpec& spec = flow.flow.spec;
    const FlowClass alike{spec.priority, spec.deadline, spec.q, spec.period, found.alarmed};
    for (Group* group : {&findings_.all, &findings_.by_priority[spec.priority], &findings_.by_class[alike],
                         &findings_.by_hops[{spec.direction, found.hops}]}) {
        ++group->flows;
        if (found.held) ++group->held;
        group->triple_misses += found.triple_misses;
        group->counts += found.counts;
        group->delays.add(delays);
    }
    const auto [place, added] = class_places_.try_emplace(alike, classes_.size());
    ClassTotals& totals = added ? classes_.emplace_back(ClassTotals{alike}) : classes_[place->second];
    totals.promised += flow.promised;
    totals.excused += flow.excused;
    totals.unexcused += flow.unexcused;
    if (flow.flow.loop.empty()) return;
    loops_.insert(flow.flow.loop);
    if (!found.held) lost_loops_.insert(flow.flow.loop);
}

Moment& Judge::moment_at(TrueTime time) {
    const auto index = std::clamp<std::int64_t>(time.time_since_epoch() / findings_.moment_length, 0,
                                                std::ssize(findings_.timeline) - 1);
    return findings_.timeline[static_cast<std::size_t>(index)];
}

Findings Judge::conclude() && {
    for (const auto& [alike, promised, excused, unexcused] : classes_) {
        const auto judged = static_cast<double>(promised - excused);
        const auto missed = static_cast<double>(unexcused);
        if (promised < window_messages || missed <= (1 - alike.q) * judged + 1e-6) continue;
        findings_.breaches.add(Rule::overpromised,
                               fmt::format("all flows of <{:g} ms, {}> every {:g} ms", to_ms(alike.deadline), alike.q,
                                           to_ms(alike.period)),
                               "{:.4f} on time", 1 - missed / judged);
    }
    cut_antennas_.conclude(findings_.breaches);
    findings_.loops = loops_.size();
    findings_.loops_held = loops_.size() - lost_loops_.size();
    return std::move(findings_);
}

}  // namespace punctual::report
