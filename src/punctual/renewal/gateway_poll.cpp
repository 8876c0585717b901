#include "punctual/renewal/gateway_poll.hpp"

#include <fmt/format.h>

#include "punctual/core/lineage.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"
#include "punctual/live/provisioning/renewal_record.hpp"

namespace punctual::renewal {

GatewayPoll::GatewayPoll(const live::StateFolder& state, Duration patience)
    : administrator_(std::in_place, loop_, state), patience_(patience) {
    const live::GatewayLists lists = administrator_->read(live::known_numbering(state).directory);
    directory_ = live::learn(state, lists).directory;
    has_undeployed_edit_ = !lists.empty() && !same_lists(directory_, lists.directory());
    if (const std::string doubt = administrator_->doubt(); !doubt.empty()) throw BadInput(doubt);
    for (const DeviceEntry& node : directory_.devices) {
        if (node.role == Role::gateway) requests_[node.name];
    }
    std::uint32_t oldest_authority = 0;
    for (const auto& [gateway, answer] : ask())
        oldest_authority = std::max(oldest_authority, answer.folder.oldest_authority);
    live::record_oldest_authority(state, oldest_authority);
}

bool GatewayPoll::is_majority_without(const std::set<std::string>& gateways) const {
    const live::Voters voters(directory_);
    return voters.quorum.is_majority([&](Address gateway) { return !gateways.contains(voters.names.at(gateway)); });
}

bool GatewayPoll::hears_enough() {
    const live::Voters voters(directory_);
    const live::GatewayLists lists = administrator_->read(directory_);
    return lists.has_majority(voters) && lists.is_complete(voters);
}

std::set<std::string> GatewayPoll::silent(const Answers& answers) const {
    std::set<std::string> names;
    for (const auto& [gateway, request] : requests_) {
        if (!answers.contains(gateway)) names.insert(gateway);
    }
    return names;
}

GatewayPoll::Answers GatewayPoll::ask() { return administrator_->renew(requests_); }

std::string GatewayPoll::await(const std::function<std::string(const Answers&)>& obstacle) {
    for (const net::MachineTime limit = net::machine_now() + patience_;; pause(100ms)) {
        std::string words = obstacle(ask());
        if (words.empty() || net::machine_now() > limit) return words;
    }
}

void GatewayPoll::pause(Duration span) {
    loop_.run_until([] { return false; }, span);
}

std::uint32_t newest_authority(const GatewayPoll::Answers& answers) {
    // A thief who passes for a gateway must not be able to use up the generations.
    constexpr std::uint32_t most = 1'000'000;
    std::uint32_t newest = 0;
    for (const auto& [gateway, answer] : answers) {
        if (!answer.folder.certificates.empty())
            newest = std::max(newest, answer.folder.certificates.front().authority);
    }
    return std::min(newest, most);
}

std::string some_of(const std::set<std::string>& names) {
    constexpr std::size_t most = 10;
    const std::size_t shown = std::min(names.size(), most);
    return fmt::format("{}{}", fmt::join(names.begin(), std::next(names.begin(), shown), ", "),
                       shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

}  // namespace punctual::renewal
