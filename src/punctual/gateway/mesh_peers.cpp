#include "punctual/gateway/mesh_peers.hpp"

#include "punctual/gateway/wired_side.hpp"

namespace punctual {

static_assert(most_peer_bytes < max_wire_message_bytes);

std::optional<LinkId> MeshPeers::link_to(Address gateway) const {
    const Ring::Member* member = ring_.find(gateway);
    return member != nullptr && !directory_.clashes_with(gateway) ? member->link : std::nullopt;
}

void MeshPeers::follow(Instant now) {
    for (auto told = told_.begin(); told != told_.end();) {
        const auto [gateway, link] = *told++;
        if (link_to(gateway) == link) continue;
        told_.erase(gateway);
        mesh_.on_peer_link(now, gateway, false);
    }
    for (const Ring::Member& member : ring_.others()) {
        const std::optional<LinkId> link = link_to(member.address);
        if (link && told_.emplace(member.address, *link).second) mesh_.on_peer_link(now, member.address, true);
    }
}

void MeshPeers::send(Address gateway, ByteView bytes) {
    const auto told = told_.find(gateway);
    if (told != told_.end() && link_to(gateway) == told->second) ring_.send(gateway, wire::MeshBytes{bytes});
}

void MeshPeers::on_message(Instant now, Address gateway, const wire::MeshBytes& message) {
    if (!told_.contains(gateway)) follow(now);
    mesh_.on_peer(now, gateway, message.bytes);
}

}  // namespace punctual
