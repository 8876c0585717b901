#include "punctual/live/gateway_lists.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {

void GatewayLists::add(const std::string& gateway, wire::Lists lists) {
    if (const std::string words = merge(directory_, std::move(lists.directory)); !words.empty()) {
        clash_ = fmt::format(
            "unlike at the other gateways, at {} {}. Stop whichever began with an empty disk, run this again, and "
            "start that one from its new folder, with no disk",
            gateway, words);
    }
    revoked_.insert(lists.revoked.begin(), lists.revoked.end());
    keys_ = std::max(keys_, lists.keys);
    flows_used_ = std::max(flows_used_, lists.flows_used);
    whole_[gateway] |= lists.whole;
}

const Directory& GatewayLists::directory() const {
    if (!clash_.empty()) throw BadInput(clash_);
    return directory_;
}

std::vector<std::string> GatewayLists::members(const Directory& known) const {
    std::vector<std::string> names;
    for (const DeviceEntry& node : (directory_.version > 0 ? directory_ : known).devices) {
        if (node.role == Role::gateway) names.push_back(node.name);
    }
    return names;
}

bool GatewayLists::is_complete(const std::vector<std::string>& members) const {
    const auto whole = [this](const std::string& name) { return whole_.contains(name) && whole_.at(name); };
    return unread(members).empty() ||
           std::cmp_greater_equal(std::ranges::count_if(members, whole), wire::meets_every_majority(members.size()));
}

std::vector<std::string> GatewayLists::unread(std::vector<std::string> members) const {
    std::erase_if(members, [this](const std::string& name) { return whole_.contains(name); });
    return members;
}

}  // namespace punctual::live
