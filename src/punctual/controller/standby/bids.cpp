#include "punctual/controller/standby/bids.hpp"

#include <algorithm>
#include <iterator>

namespace punctual::control {

bool Bids::contend(FlowId valve, Lookout& lookout) {
    const auto rival = std::ranges::find_if(rivals_, [&](const auto& each) {
        return std::ranges::binary_search(each.second.bids, valve) && !lookout.passed(each.second.heard + claim_life);
    });
    if (rival != rivals_.end() && rival->first < instance_) {
        withdraw(valve);
        return false;
    }
    const auto [bid, is_new] = own_.try_emplace(valve, sent_ + 1);
    changed_ = changed_ || is_new;
    if (rival != rivals_.end() || echoed_ < bid->second) return false;
    withdraw(valve);
    return true;
}

void Bids::withdraw(FlowId valve) { changed_ = own_.erase(valve) > 0 || changed_; }

std::vector<FlowId> Bids::own() const {
    std::vector<FlowId> valves;
    valves.reserve(own_.size());
    for (const auto& [valve, since] : own_) valves.push_back(valve);
    return valves;
}

void Bids::complete(wire::Claims& claims) {
    claims.number = ++sent_;
    claims.bids = own();
    changed_ = false;
}

bool Bids::is_repeat(const wire::Claims& claims) const {
    const auto rival = rivals_.find(claims.instance);
    return rival != rivals_.end() && rival->second.number == claims.number;
}

std::vector<FlowId> Bids::on_claims(Instant now, const wire::Claims& claims) {
    std::erase_if(rivals_, [now](const auto& each) { return now >= each.second.heard + claim_life; });
    Rival& rival = rivals_[claims.instance];
    if (claims.number < rival.number) return {};
    Rival latest{claims.number, now, claims.bids};
    std::ranges::sort(latest.bids);
    std::vector<FlowId> changed;
    std::ranges::set_symmetric_difference(rival.bids, latest.bids, std::back_inserter(changed));
    rival = std::move(latest);
    return changed;
}

bool Bids::count_echoes(Instant now, const GatewayLinks& gateways) {
    const auto is_prompt =
        gateways.with_link([&](const GatewayLink& link) { return link.gave_checkpoints && link.prompt(now); });
    const auto echo_of = [&](Address gateway) { return is_prompt(gateway) ? std::min(echoes_[gateway], sent_) : 0; };
    // Valves have to be commanded even without a majority. Their fences then order the controllers.
    std::optional<std::uint64_t> by_all;
    for (const Address gateway : gateways.quorum().voters()) {
        if (is_prompt(gateway)) by_all = std::min(by_all.value_or(sent_), echo_of(gateway));
    }
    const std::uint64_t echoed = std::max(by_all, gateways.quorum().reached_by_majority(echo_of)).value_or(0);
    if (echoed <= echoed_) return false;
    echoed_ = echoed;
    return true;
}

}  // namespace punctual::control
