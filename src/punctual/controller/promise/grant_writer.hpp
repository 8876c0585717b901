#pragma once

#include <map>

#include "punctual/controller/gateway_links.hpp"

namespace punctual::control {

/// Tells the gateways how each open flow stands, so that the air goes to those that are promised.
class GrantWriter {
public:
    /// The grant has changed.
    void set(const Grant& grant);
    /// A gateway keeps a controller's grants only for as long as its link.
    void on_link_up(GatewayLinks& gateways, LinkId link) const;
    /// Sends what has changed.
    void flush(GatewayLinks& gateways);

private:
    std::map<FlowId, Grant> grants_;
    wire::Grants changes_;
};

}  // namespace punctual::control
