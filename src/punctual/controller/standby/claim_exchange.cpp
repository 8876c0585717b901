#include "punctual/controller/standby/claim_exchange.hpp"

namespace punctual::control {
namespace {

// Claims go to a majority of the gateways, which meets that of any controller that promises, and to this many at least.
constexpr std::size_t least_copies = 3;

}  // namespace

std::vector<wire::Claim> ClaimExchange::gather() {
    std::vector<wire::Claim> valves;
    for (ValveFlow* each : flows_.valves()) {
        if (const auto claim = each->claim()) {
            valves.push_back(*claim);
        } else if (each->is_open()) {
            // Whether it may be taken also depends on the gateways, which are no event of the flow's.
            flows_.review(*each);
        }
    }
    return valves;
}

void ClaimExchange::send(std::vector<wire::Claim> valves) {
    wire::Claims claims{around_.config.name, std::move(valves), around_.config.instance, ++sent_};
    claims.keeper = around_.keeper;
    if (claims.keeper) claims.open = open_;
    claims.written = around_.notes.statuses_on_their_way();
    const std::vector<GatewayLink>& links = around_.gateways.all();
    const Quorum& quorum = around_.gateways.quorum();
    const bool all_vote =
        std::ranges::all_of(links, [&](const GatewayLink& link) { return quorum.has_vote(link.gateway); });
    const std::size_t copies = all_vote ? quorum.sure_majority() : links.size();
    // Even with no valve, they show that this controller runs.
    around_.gateways.send_dated(around_.now, std::max(least_copies, copies), claims);
}

void ClaimExchange::on_claims(const wire::Claims& claims) {
    // To a controller, even an old claim shows that its sender may still be promising.
    if (around_.observer() ? !order_.is_news(around_.now, claims)
                           : around_.others.is_repeat(claims.instance, claims.number))
        return;
    around_.others.on_claims(around_.now, claims.instance, claims.number);
    for (const wire::Claim& claim : claims.claims) {
        if (ValveFlow* found = flows_.find_valve(claim.flow)) {
            found->on_claim(claims.controller, claim);
            flows_.review(*found);
        }
    }
}

}  // namespace punctual::control
