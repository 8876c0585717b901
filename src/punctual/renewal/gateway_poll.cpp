#include "punctual/renewal/gateway_poll.hpp"

#include <fmt/format.h>

#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/plant_numbers.hpp"

namespace punctual::renewal {

GatewayPoll::GatewayPoll(const live::StateFolder& state, Duration patience)
    : administrator_(std::in_place, loop_, state),
      patience_(patience),
      directory_(live::learn(state, administrator_->read(live::known_numbering(state).directory)).directory) {
    for (const DeviceEntry& node : directory_.devices) {
        if (node.role == Role::gateway) requests_[node.name];
    }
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

std::string some_of(const std::set<std::string>& names) {
    constexpr std::size_t most = 10;
    const std::size_t shown = std::min(names.size(), most);
    return fmt::format("{}{}", fmt::join(names.begin(), std::next(names.begin(), shown), ", "),
                       shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

}  // namespace punctual::renewal
