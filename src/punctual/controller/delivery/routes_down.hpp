#pragma once

#include <vector>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Each gateway's way down to one valve.
class RoutesDown {
public:
    struct Choice {
        const GatewayLink* gateway = nullptr;
        PathReport path;
    };

    void on_route(Instant now, Address gateway, const wire::RouteDown& route);
    /// The cheapest with its wire, of gateways that are prompt and paths that fit if there are any such.
    [[nodiscard]] std::optional<Choice> best(Instant now, const GatewayLinks& gateways) const;
    /// Whether any of these gateways offers one.
    [[nodiscard]] bool any_from(Instant now, const auto& gateways) const {
        return std::ranges::any_of(routes_, [&](const Route& route) {
            return now - route.told <= timing::way_down_life && gateways(route.gateway);
        });
    }

private:
    struct Route {
        Address gateway{};
        PathReport path;
        Duration cost{};
        Instant told;
    };

    std::vector<Route> routes_;  ///< At most one a gateway.
};

}  // namespace punctual::control
