#include "punctual/controller/history/doubt.hpp"

#include <fmt/format.h>

#include "punctual/core/membership.hpp"

namespace punctual::control {

bool may_hold_copies(const Directory& directory, const GatewayLinks& gateways, Address gateway) {
    return directory.devices.empty() || gateways.quorum().has_vote(gateway) ||
           (!is_at_stage(directory, GatewayChange::Stage::catching_up) && changing_gateway(directory) == gateway);
}

// Every acknowledged row is on two disks, so one gateway may be absent or behind, but not two. Nor may one that has
// the last copies of a store that is gone.
std::string doubt_about(const std::map<Address, wire::HistoryReply>& replies, const Directory& directory,
                        const GatewayLinks& gateways) {
    if (replies.empty()) return "no gateway answered";
    std::map<Address, std::string> last_copies;
    for (const auto& [gateway, reply] : replies) {
        for (const wire::SoleHolder& holder : reply.sole_holders) last_copies.emplace(holder.gateway, holder.gone);
    }
    std::vector<std::string> unsure;
    for (const DeviceEntry& device : directory.devices) {
        if (device.role != Role::gateway || !may_hold_copies(directory, gateways, device.address)) continue;
        const auto found = replies.find(device.address);
        const bool answered = found != replies.end();
        if (answered && !found->second.loss.empty()) return device.name + ": " + found->second.loss;
        if (answered && found->second.gap.empty()) continue;
        unsure.push_back(device.name + (answered ? ": " + found->second.gap : " did not answer"));
        if (const auto gone = last_copies.find(device.address); gone != last_copies.end())
            unsure.push_back(fmt::format("it may have the last copies of what {}'s store held", gone->second));
    }
    return unsure.size() < 2 ? "" : fmt::format("{}", fmt::join(unsure, "; "));
}

}  // namespace punctual::control
