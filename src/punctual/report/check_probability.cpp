#include <algorithm>
#include <boost/math/special_functions/beta.hpp>

#include "punctual/report/flow_case.hpp"
#include "punctual/scenario/timetable.hpp"

namespace punctual::report {
namespace {

constexpr double implausible = 1e-9;
/// In a steady stretch, only so many marks excuse the misses before them.
constexpr std::size_t free_marks = 3;

}  // namespace

// The tail is a regularised incomplete beta function. Up to the mean its size does not matter, so it is called 1.
double binomial_tail(std::uint64_t total, std::uint64_t misses, double chance) {
    const auto n = static_cast<double>(total);
    const auto k = static_cast<double>(misses);
    return k <= n * chance ? 1 : boost::math::ibeta(k, n - k + 1, chance);
}

void check_probability(FlowCase& flow, Breaches& breaches) {
    const FlowSpec& spec = flow.flow.spec;
    const Sightings& sent = flow.rows.sent;
    PagedVector<std::size_t> misses;
    for (std::size_t i = 0; i < sent.size(); ++i) {
        if (flow.fates[i].promised) ++flow.promised;
        if (flow.fates[i].promised_miss()) misses.push_back(i);
    }
    const std::size_t budget = miss_budget(spec.q);
    for (std::size_t last = budget; last < misses.size(); ++last) {
        const std::size_t messages = misses[last] - misses[last - budget] + 1;
        if (messages > window_messages) continue;
        breaches.add(Rule::window, flow.flow.name, "{} misses within {} messages, ending at {} us", budget + 1,
                     messages, in_us(sent[misses[last]].at));
        break;
    }
    for (const std::size_t i : misses) {
        const bool marked = flow.rows.states.ever(State::degraded, sent[i].at, sent[i].at + notice + spec.deadline);
        ++(marked ? flow.excused : flow.unexcused);
    }
    const std::uint64_t judged = flow.promised - flow.excused;
    if (binomial_tail(judged, flow.unexcused, 1 - spec.q) < implausible) {
        breaches.add(Rule::overpromised, flow.flow.name, "{} of {} promised messages missed", flow.unexcused, judged);
    }
}

// A mark excuses the misses before it, so without this a hopeless flow could be readmitted for ever.
void check_relapses(const FlowCase& flow, const Spans& steady, Breaches& breaches) {
    const FlowSpec& spec = flow.flow.spec;
    const Sightings& sent = flow.rows.sent;
    std::vector<TrueTime> all_marks;
    for (const Change& change : flow.rows.states.changes()) {
        if (StateLog::loses_admission(change)) all_marks.push_back(change.at);
    }
    if (all_marks.size() <= free_marks) return;
    for (Span stretch : steady) {
        // Later messages may meet the next change.
        stretch.until -= spec.deadline + (spec.direction == Direction::down ? receipt_wait : 0us);
        std::vector<TrueTime> marks;
        std::ranges::copy_if(all_marks, std::back_inserter(marks), [&](TrueTime at) { return stretch.holds(at); });
        if (marks.size() <= free_marks) continue;
        std::uint64_t promised = 0;
        std::uint64_t misses = 0;
        std::uint64_t excused = 0;
        for (std::size_t i = place_of(sent, stretch.from), end = place_of(sent, stretch.until); i < end; ++i) {
            if (flow.fates[i].promised) ++promised;
            if (!flow.fates[i].promised_miss()) continue;
            ++misses;
            const auto excuses = [&](TrueTime mark) {
                return sent[i].at <= mark && mark <= sent[i].at + notice + spec.deadline;
            };
            if (std::ranges::any_of(std::span(marks).first(free_marks), excuses)) ++excused;
        }
        if (binomial_tail(promised - excused, misses - excused, 1 - spec.q) < implausible) {
            breaches.add(Rule::relapsing, flow.flow.name,
                         "marked {} times from {:g} s on, and {} of {} promised messages missed", marks.size(),
                         in_seconds(stretch.from), misses, promised);
        }
    }
}

// A record that leaves hard messages out, or adds easy ones, would inflate every probability.
void check_offered(const FlowCase& flow, Breaches& breaches) {
    const Timetable timetable = timetable_of(flow.flow.spec, flow.events, end_of_sending(flow.scenario));
    double expected = 0;
    for (const auto& [span, period] : timetable.stretches) {
        expected += static_cast<double>(span.length().count()) / static_cast<double>(period.count());
    }
    const std::size_t sent = flow.rows.sent.size();
    if (std::abs(static_cast<double>(sent) - expected) > 0.001 * expected + static_cast<double>(timetable.edges)) {
        breaches.add(Rule::bad_record, flow.flow.name, "{} messages sent where the scenario asks for {:.0f}", sent,
                     expected);
    }
}

}  // namespace punctual::report
