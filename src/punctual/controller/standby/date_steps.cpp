#include "punctual/controller/standby/date_steps.hpp"

namespace punctual::control {
namespace {

/// Puts the date off by each step that `counts`. Gateways tell of the same steps, so the latest result stands.
UtcTime put_off(const GatewayLinks& gateways, UtcTime date, const auto& counts) {
    UtcTime latest = date;
    for (const GatewayLink& link : gateways.all()) {
        UtcTime moved = date;
        for (const wire::DateStep& step : link.date_steps) {
            if (counts(step, moved)) moved += std::chrono::abs(step.by);
        }
        latest = std::max(latest, moved);
    }
    return latest;
}

/// Whether the date may be from the side of the step that has the lower dates, and stand for a time on the other.
bool straddles(const wire::DateStep& step, UtcTime date, Duration reach) {
    return std::chrono::abs(date - std::min(step.from, step.from + step.by)) <= reach;
}

}  // namespace

UtcTime despite_steps(const GatewayLinks& gateways, UtcTime ended, Duration reach) {
    return put_off(gateways, ended,
                   [reach](const wire::DateStep& step, UtcTime date) { return straddles(step, date, reach); });
}

UtcTime by_present_clocks(const GatewayLinks& gateways, UtcTime ended, Duration reach) {
    return put_off(gateways, ended, [reach](const wire::DateStep& step, UtcTime date) {
        return step.by > 0us && date <= step.from + reach;
    });
}

}  // namespace punctual::control
