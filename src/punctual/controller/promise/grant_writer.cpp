#include "punctual/controller/promise/grant_writer.hpp"

#include <utility>

namespace punctual::control {

void GrantWriter::set(const Grant& grant) {
    grants_[grant.flow] = grant;
    changes_.grants.push_back(grant);
}

void GrantWriter::on_link_up(GatewayLinks& gateways, LinkId link) const {
    wire::Grants all;
    for (const auto& [flow, grant] : grants_) all.grants.push_back(grant);
    if (!all.grants.empty()) gateways.send(link, all);
}

void GrantWriter::flush(GatewayLinks& gateways) {
    if (changes_.grants.empty()) return;
    std::vector<LinkId> links;
    for (const GatewayLink& gateway : gateways.all()) links.push_back(gateway.link);
    gateways.send(links, std::exchange(changes_, {}));
}

}  // namespace punctual::control
