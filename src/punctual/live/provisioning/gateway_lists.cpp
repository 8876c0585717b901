#include "punctual/live/provisioning/gateway_lists.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/lineage.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::live {

Voters::Voters(const Directory& directory) : quorum(directory) {
    for (const DeviceEntry& node : directory.devices) {
        if (node.role == Role::gateway && quorum.has_vote(node.address)) names[node.address] = node.name;
    }
}

void GatewayLists::add(const std::string& gateway, wire::Lists lists) {
    if (const std::string words = merge(directory_, std::move(lists.directory)); !words.empty()) {
        clash_ = fmt::format(
            "unlike at the other gateways, at {} {}. Stop whichever began with an empty disk, run this again, and "
            "start that one from its new folder, with no disk",
            gateway, words);
    }
    revoked_.insert(lists.revoked.begin(), lists.revoked.end());
    keys_ = std::max(keys_, lists.keys);
    certificates_end_ = std::max(certificates_end_, lists.certificate_ends);
    running_for_ = std::max(running_for_, lists.running_for);
    flows_used_ = std::max(flows_used_, lists.flows_used);
    if (!lists.first_channels.empty()) first_channels_.insert(std::move(lists.first_channels));
    whole_[gateway] |= lists.whole;
}

const Directory& GatewayLists::directory() const {
    if (!clash_.empty()) throw BadInput(clash_);
    return directory_;
}

std::set<std::string> GatewayLists::gateways() const {
    std::set<std::string> names;
    for (const auto& [name, whole] : whole_) names.insert(name);
    return names;
}

Voters GatewayLists::members(const Directory& known) const {
    return Voters(directory_.version > 0 ? directory_ : known);
}

bool GatewayLists::is_complete(const Voters& members) const {
    return unread(members).empty() || members.quorum.meets_every_majority([&](Address gateway) {
        const auto read = whole_.find(members.names.at(gateway));
        return read != whole_.end() && read->second;
    });
}

bool GatewayLists::has_majority(const Voters& members) const {
    return members.quorum.is_majority([&](Address gateway) { return whole_.contains(members.names.at(gateway)); });
}

std::vector<std::string> GatewayLists::unread(const Voters& members) const {
    std::vector<std::string> names;
    for (const auto& [address, name] : members.names) {
        if (!whole_.contains(name)) names.push_back(name);
    }
    return names;
}

}  // namespace punctual::live
