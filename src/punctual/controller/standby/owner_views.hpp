#pragma once

#include <map>
#include <set>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// This controller's interests in valves, and each gateway's last word on who owns them.
class OwnerViews {
public:
    /// Numbers the interest, and sends it with the next `flush`, unless only its number would change.
    void set(wire::Interest interest);
    [[nodiscard]] wire::Interest interest_in(FlowId valve) const;
    [[nodiscard]] bool has_news() const { return !changed_.empty(); }
    void flush(GatewayLinks& gateways);
    /// A gateway knows a controller's interests only for as long as its link lasts.
    void on_link_up(GatewayLinks& gateways, LinkId link);
    void on_owners(LinkId link, const wire::Owners& news);

    /// A gateway names the owners soon after a link comes up, but may send other news first.
    [[nodiscard]] bool has_named_owners(const GatewayLink& gateway) const { return views_.contains(gateway.link); }
    [[nodiscard]] bool votes(const GatewayLink& gateway) const;
    [[nodiscard]] const wire::Owner& owner(const GatewayLink& gateway, FlowId valve) const;

private:
    struct View {
        bool votes = false;
        std::map<FlowId, wire::Owner> owners;
    };

    std::map<FlowId, wire::Interest> interests_;
    std::set<FlowId> changed_;
    std::uint64_t changes_ = 0;
    std::map<LinkId, View> views_;
};

}  // namespace punctual::control
