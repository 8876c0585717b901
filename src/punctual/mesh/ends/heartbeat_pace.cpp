#include "punctual/mesh/ends/heartbeat_pace.hpp"

#include <algorithm>

#include "punctual/core/evidence.hpp"
#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

constexpr Duration shortest_silence = 100ms;
constexpr Duration urgent_budget = 600ms;

Duration budget_time(const FlowSpec& flow, Duration pace) { return time_for(miss_budget(flow.q), flow, pace); }

/// No promise can be had, and hurrying would only take the air.
bool is_hopeless(const FlowSpec& flow) {
    return budget_time(flow, flow.min_period) <= std::min(shortest_silence, flow.period);
}

/// The silence that so many misses pay for while no alarm is on. An alarm's first reading and a new life's may both
/// come at once, though a controller can't allow for the second in the smallest budget.
Duration calm_silence(const FlowSpec& flow, int misses) {
    const int second_at_once = may_burst(flow) && miss_budget(flow.q) > 2 ? 1 : 0;
    return time_for(misses - second_at_once, flow, scaled(flow.min_period, untold_gap));
}

}  // namespace

Duration longest_silence(const FlowSpec& flow) {
    if (flow.direction == Direction::down || is_hopeless(flow)) return timing::heartbeat_gap;
    const int budget = miss_budget(flow.q);
    // Only an alarm's own readings come often enough for such a budget.
    if (may_burst(flow) && calm_silence(flow, budget) <= shortest_silence) return timing::heartbeat_gap;
    // A controller may admit it with three quarters of its budget. What the lease allows for a journey is enough here.
    const Duration with_journey = calm_silence(flow, budget * 3 / 4) - (timing::notice - timing::heartbeat_gap);
    return std::clamp(std::max(budget_time(flow, flow.min_period) / 3, with_journey), shortest_silence,
                      timing::heartbeat_gap);
}

bool needs_urgent_news(const FlowSpec& flow, Duration pace) { return budget_time(flow, pace) <= urgent_budget; }

bool needs_urgent_news(const FlowSpec& flow) {
    return flow.direction == Direction::up && !is_hopeless(flow) && needs_urgent_news(flow, flow.min_period);
}

}  // namespace punctual::mesh
