#include "punctual/controller/history/doubt.hpp"

#include <fmt/format.h>

#include <set>

#include "punctual/core/membership.hpp"

namespace punctual::control {

bool may_hold_copies(const Directory& directory, const GatewayLinks& gateways, Address gateway) {
    return directory.devices.empty() || gateways.quorum().has_vote(gateway) ||
           (!is_at_stage(directory, GatewayChange::Stage::catching_up) && changing_gateway(directory) == gateway);
}

// Every acknowledged row is on two disks, so one gateway may be absent or behind, but not two. Nor may one that has
// the last copies of a store that is gone.
std::vector<HistoryGap> gaps_in(const std::map<Address, wire::HistoryReply>& replies, wire::TimeSpan span,
                                const Directory& directory, const GatewayLinks& gateways) {
    using enum HistoryGap::Cause;
    if (replies.empty()) return {{unanswered, "no gateway answered", span}};
    std::map<Address, std::string> last_copies;
    for (const auto& [gateway, reply] : replies) {
        for (const wire::SoleHolder& holder : reply.sole_holders) last_copies.emplace(holder.gateway, holder.gone);
    }
    std::vector<HistoryGap> gaps;
    std::set<std::string_view> losses{""};
    std::vector<std::string> unsure;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role != Role::gateway || !may_hold_copies(directory, gateways, device.address)) continue;
        const auto found = replies.find(device.address);
        const bool answered = found != replies.end();
        if (answered && losses.insert(found->second.loss).second)
            gaps.push_back({lost, device.name + ": " + found->second.loss, span});
        if (answered && found->second.gap.empty()) continue;
        unsure.push_back(device.name + (answered ? ": " + found->second.gap : " did not answer"));
        if (const auto gone = last_copies.find(device.address); gone != last_copies.end())
            unsure.push_back(fmt::format("it may have the last copies of what {}'s store held", gone->second));
    }
    if (unsure.size() > 1) gaps.push_back({unanswered, fmt::format("{}", fmt::join(unsure, "; ")), span});
    return gaps;
}

}  // namespace punctual::control
