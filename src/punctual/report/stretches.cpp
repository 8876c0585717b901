#include <set>

#include "punctual/report/flow_case.hpp"

namespace punctual::report {

Spans unchanging_spans(const Scenario& scenario) {
    std::set<TrueTime> edges{TrueTime{}, end_of_sending(scenario)};
    for (const Event& event : scenario.events) {
        const Span span = clipped(span_of(event), scenario);
        edges.insert({span.from, span.until});
    }
    Spans spans;
    for (auto edge = edges.begin(); std::next(edge) != edges.end(); ++edge) spans.push_back({*edge, *std::next(edge)});
    return spans;
}

Spans steady_stretches(const Scenario& scenario) {
    constexpr Duration settling = 10s;
    Spans steady;
    for (const auto& [from, until] : unchanging_spans(scenario)) {
        if (from + settling < until) steady.push_back({from + settling, until});
    }
    return steady;
}

}  // namespace punctual::report
