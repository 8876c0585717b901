#include "punctual/controller/delivery/routes_down.hpp"

#include "punctual/core/status_timing.hpp"

namespace punctual::control {

void RoutesDown::on_route(Instant now, Address gateway, const wire::RouteDown& route) {
    std::erase_if(routes_, [&](const Route& old) { return old.gateway == gateway; });
    if (route.path) routes_.push_back({gateway, *route.path, route.cost, now});
}

std::optional<RoutesDown::Choice> RoutesDown::best(Instant now, const GatewayLinks& gateways) const {
    std::optional<Choice> best;
    std::tuple<bool, bool, Duration, Address> best_rank;
    for (const Route& route : routes_) {
        const GatewayLink* gateway = gateways.find(route.gateway);
        if (gateway == nullptr || !gateway->answering(now) || now - route.told > timing::way_down_life) continue;
        const Duration cost = route.cost + gateway->lag.least(Direction::down);
        const std::tuple rank{!gateway->prompt(now), route.path.verdict != Verdict::fits, cost, route.gateway};
        if (best && best_rank < rank) continue;
        best = Choice{gateway, route.path};
        best_rank = rank;
    }
    return best;
}

}  // namespace punctual::control
