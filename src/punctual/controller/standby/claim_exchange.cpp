#include "punctual/controller/standby/claim_exchange.hpp"

namespace punctual::control {
namespace {

// Claims go to a majority of the gateways, which meets that of any controller that promises, and to this many at least.
constexpr std::size_t least_copies = 3;

}  // namespace

std::vector<wire::Claim> ClaimExchange::gather() {
    around_.claim_is_new = false;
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
    claims.written = around_.notes.statuses_on_their_way();
    // Even with no valve, they show that this controller runs.
    around_.gateways.send_dated(around_.now, std::max(least_copies, around_.gateways.majority()), claims);
}

void ClaimExchange::send_urgent() {
    if (urgent()) send(gather());
}

void ClaimExchange::on_claims(const wire::Claims& claims) {
    // A controller takes even an old claim as a reason to hold back.
    if (around_.observer() && !order_.is_news(around_.now, claims)) return;
    around_.others.on_claims(around_.now, claims.instance);
    for (const wire::Claim& claim : claims.claims) {
        if (ValveFlow* found = flows_.find_valve(claim.flow)) {
            found->on_claim(claims.controller, claim);
            flows_.review(*found);
        }
    }
}

}  // namespace punctual::control
