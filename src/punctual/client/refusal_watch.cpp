#include "punctual/client/refusal_watch.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/wire/control.hpp"

namespace punctual::client {
namespace {

// The client dials again, and is turned away again, several times a second.
constexpr Duration refusal_life = 2s;

}  // namespace

std::string RefusalWatch::refusal(Instant now) const {
    const bool served = std::ranges::any_of(links_, [](const auto& link) { return link.second.served; });
    return served || now > refused_until_ ? "" : refusal_;
}

void RefusalWatch::on_link_up(Instant now, LinkId link, const Peer& peer) {
    links_[link] = {peer.name};
    host_.on_link_up(now, link, peer);
}

void RefusalWatch::on_link_message(Instant now, LinkId link, ByteView message) {
    if (Link& known = links_[link]; !known.served) {
        const auto decoded = decode_message<wire::ToController>(message);
        const auto* pulse = decoded ? std::get_if<wire::Pulse>(&*decoded) : nullptr;
        known.served = decoded && pulse == nullptr;
        known.trouble = pulse != nullptr ? pulse->trouble : "";
        if (known.served) refusal_.clear();
    }
    host_.on_link_message(now, link, message);
}

void RefusalWatch::on_link_down(Instant now, LinkId link) {
    if (const Link& known = links_[link]; !known.trouble.empty()) {
        refusal_ = fmt::format("{} says that {}", known.gateway, known.trouble);
        refused_until_ = now + refusal_life;
    }
    links_.erase(link);
    host_.on_link_down(now, link);
}

}  // namespace punctual::client
