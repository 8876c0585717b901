#include "punctual/planner/offers.hpp"

#include <algorithm>

namespace punctual::planner {
namespace {

/// Up to a figure that an engineer would write. No message lives beyond `longest_life`, so more gains nothing.
Duration longer_deadline(const FlowSpec& flow, Duration least) {
    const Duration step = least <= 200ms ? 10ms : least <= 1s ? 50ms : 500ms;
    return std::max(flow.deadline, std::min((least + step - 1us) / step * step, longest_life));
}

double next_lower(double q) {
    constexpr std::array usual{0.999, 0.99, 0.95, 0.9, 0.8, 0.5};
    const auto* lower = std::ranges::find_if(usual, [&](double other) { return other < q; });
    return lower == usual.end() ? q : *lower;
}

}  // namespace

std::array<Terms, offer_steps> terms_to_try(const FlowSpec& flow, const report::FlowFindings& found) {
    const Duration bound = found.path && found.path->bound ? *found.path->bound : flow.deadline;
    // More time is no help to a flow whose window is too small to see an outage out.
    const bool short_of_budget = found.mark && found.mark->cause == "budget_spent" && found.counts.promised == 0;
    const Duration needed = std::max(flow.deadline, bound);
    const Terms nearest = short_of_budget || flow.deadline >= longest_life
                              ? Terms{flow.deadline, next_lower(flow.q)}
                              : Terms{longer_deadline(flow, scaled(needed, 1.5)), flow.q};
    return {nearest, Terms{longer_deadline(flow, 4 * needed), next_lower(nearest.q)}};
}

}  // namespace punctual::planner
