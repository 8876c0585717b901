#include "punctual/controller/history/plant_date.hpp"

#include "punctual/core/status_timing.hpp"

namespace punctual::control {
namespace {

/// Gateways follow a step of the clocks within a few pings of each other. A smaller step than this parts no rows.
constexpr Duration following_a_step = 1s;

const GatewayLink* dating(const GatewayLinks& gateways, Instant now) {
    const auto found =
        std::ranges::find_if(gateways.all(), [now](const GatewayLink& link) { return link.date && link.prompt(now); });
    return found != gateways.all().end() ? &*found : nullptr;
}

}  // namespace

// A pulse was dated after the beat that it answers, and before it came. Another gateway's date may be off by as much as
// this one's, the other way.
std::optional<UtcTime> latest_date(const GatewayLinks& gateways, Instant now, Instant at) {
    const GatewayLink* link = dating(gateways, now);
    if (link == nullptr || !link->date) return std::nullopt;
    return *link->date + (at - link->current_to()) + 2 * link->date_error;
}

std::optional<UtcTime> present_date(const GatewayLinks& gateways, Instant now, UtcTime assumed) {
    const GatewayLink* link = dating(gateways, now);
    if (link == nullptr || !link->date) return std::nullopt;
    const UtcTime date = *link->date + (now - link->pulse_at);
    const UtcTime latest = *link->date + (now - link->current_to()) + link->date_error;
    return std::max(date - link->date_error, std::min(assumed, latest));
}

UtcTime date_of_command(const GatewayLinks& gateways, Instant now, UtcTime date) {
    const GatewayLink* link = dating(gateways, now);
    if (link == nullptr || link->date_steps.empty()) return date;
    const auto [from, by] = link->date_steps.back();
    const Duration since = date - (from + by);
    const bool is_near = since < following_a_step && since > -(longest_life + receipt_wait);
    return is_near && std::chrono::abs(by) > following_a_step ? date - by : date;
}

UtcTime lowest_date_since(const GatewayLinks& gateways, UtcTime date) {
    for (const GatewayLink& link : gateways.all()) {
        for (const wire::DateStep& step : link.date_steps) {
            if (step.from >= date && step.from + step.by < date)
                return lowest_date_since(gateways, step.from + step.by);
        }
    }
    return date;
}

std::optional<Duration> dates_differ_by(const GatewayLinks& gateways, Instant now) {
    const GatewayLink* link = dating(gateways, now);
    return link != nullptr ? std::optional(2 * link->date_error) : std::nullopt;
}

std::optional<Instant> latest_instant(const GatewayLinks& gateways, Instant now, UtcTime date) {
    const GatewayLink* link = dating(gateways, now);
    if (link == nullptr || !link->date) return std::nullopt;
    return link->pulse_at + (date - *link->date) + link->date_error;
}

}  // namespace punctual::control
