#include "punctual/controller/grant_writer.hpp"

#include <utility>

namespace punctual::control {
namespace {

/// A flow that is out for a fault elsewhere is on trial the moment that the fault ends, so it keeps its air.
bool is_spare(const FlowStatus& status, bool was_spare) {
    using enum Cause;
    // It may have been shed because it was spare, and nothing else is known of it meanwhile.
    if (status.cause == shed) return was_spare;
    return status.cause == path_too_slow || status.cause == weak_link || status.cause == busy_relay ||
           status.cause == over_rate || status.cause == missing || status.cause == budget_spent;
}

}  // namespace

void GrantWriter::on_status(const FlowStatus& status) {
    Grant& held = grants_.try_emplace(status.flow, Grant{status.flow}).first->second;
    const Grant grant{status.flow, status.state, is_spare(status, held.spare)};
    if (std::exchange(held, grant) != grant) changes_.grants.push_back(grant);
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
