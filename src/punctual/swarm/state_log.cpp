#include "punctual/swarm/state_log.hpp"

#include <algorithm>

#include "punctual/controller/status.hpp"

namespace punctual::swarm {

void StateLog::add(const StatusRow& row) {
    changes_[row.flow].push_back({row.at, row.state == name(FlowState::admitted), std::string(row.cause),
                                  row.state == name(FlowState::pending)});
}

bool StateLog::admitted(FlowId flow, TrueTime at) const { return in_force(flow, at).admitted; }

bool StateLog::pending(FlowId flow, TrueTime at) const { return in_force(flow, at).pending; }

std::string StateLog::cause(FlowId flow, TrueTime at) const { return in_force(flow, at).cause; }

bool StateLog::was_marked_for(FlowId flow, std::string_view cause) const {
    const auto found = changes_.find(flow);
    return found != changes_.end() && std::ranges::count(found->second, cause, &Change::cause) > 0;
}

Spans StateLog::admissions(FlowId flow, Span within) const {
    Spans spans;
    const auto found = changes_.find(flow);
    if (found == changes_.end()) return spans;
    const std::vector<Change>& changes = found->second;
    for (std::size_t i = 0; i < changes.size(); ++i) {
        const TrueTime next = i + 1 < changes.size() ? changes[i + 1].at : within.until;
        const Span span{std::max(changes[i].at, within.from), std::min(next, within.until)};
        if (changes[i].admitted && span.from < span.until) spans.push_back(span);
    }
    return joined(spans);
}

bool StateLog::admitted_for(FlowId flow, Duration time, Span within) const {
    return std::ranges::any_of(admissions(flow, within),
                               [&](const Span& span) { return span.until - span.from >= time; });
}

StateLog::Change StateLog::in_force(FlowId flow, TrueTime at) const {
    const auto found = changes_.find(flow);
    if (found == changes_.end()) return {};
    const auto next = std::ranges::upper_bound(found->second, at, {}, &Change::at);
    return next == found->second.begin() ? Change{} : *std::prev(next);
}

}  // namespace punctual::swarm
