#include "punctual/controller/standby/claim_exchange.hpp"

namespace punctual::control {
namespace {

// Claims go to a majority of the gateways, which meets that of any controller that promises, and to this many at least.
constexpr std::size_t least_copies = 3;

}  // namespace

std::vector<wire::Claim> ClaimExchange::gather() {
    // A gateway that has fallen silent may have been the one whose echo was lacking.
    around_.bids.count_echoes(around_.now, around_.gateways);
    review(around_.bids.own());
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
    wire::Claims claims{around_.config.name, std::move(valves), around_.config.instance};
    around_.bids.complete(claims);
    claims.keeper = around_.keeper;
    if (claims.keeper) claims.open = open_;
    claims.written = around_.notes.statuses_on_their_way();
    // The first majority to echo will do, and a bid's end has to reach whoever has heard of it.
    const bool to_all = std::exchange(had_bids_, !claims.bids.empty()) || had_bids_;
    const std::vector<GatewayLink>& links = around_.gateways.all();
    const Quorum& quorum = around_.gateways.quorum();
    const bool all_vote =
        std::ranges::all_of(links, [&](const GatewayLink& link) { return quorum.has_vote(link.gateway); });
    const std::size_t copies = to_all || !all_vote ? links.size() : quorum.sure_majority();
    // Even with no valve, they show that this controller runs.
    around_.gateways.send_dated(around_.now, std::max(least_copies, copies), claims);
}

void ClaimExchange::send_urgent() {
    if (urgent()) send(gather());
}

void ClaimExchange::on_claims(const wire::Claims& claims) {
    // A controller takes even an old claim as a reason to hold back.
    if (around_.observer() ? !order_.is_news(around_.now, claims) : around_.bids.is_repeat(claims)) return;
    around_.others.on_claims(around_.now, claims.instance);
    for (const wire::Claim& claim : claims.claims) {
        if (ValveFlow* found = flows_.find_valve(claim.flow)) {
            found->on_claim(claims.controller, claim);
            flows_.review(*found);
        }
    }
    // Only now, since a bid that has ended may have become one of those claims.
    review(around_.bids.on_claims(around_.now, claims));
}

void ClaimExchange::on_echo(Address gateway, const wire::ClaimsEcho& echo) {
    around_.bids.on_echo(gateway, echo.number);
    if (around_.bids.count_echoes(around_.now, around_.gateways)) review(around_.bids.own());
}

void ClaimExchange::review(const std::vector<FlowId>& valves) {
    for (const FlowId valve : valves) {
        if (ValveFlow* found = flows_.find_valve(valve)) flows_.review(*found);
    }
}

}  // namespace punctual::control
