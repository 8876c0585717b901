#include "punctual/mesh/manage/peer_ways.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh {
namespace {

/// If the silent gateway is dead, the others have said so by then, and nothing is sent round in vain.
constexpr Duration silent_peer_patience = 1s;

}  // namespace

void PeerWays::on_status(Instant now, Address peer, std::vector<Unheard> unheard) {
    Peer& known = peers_[peer];
    known.silent_since = now;
    known.unheard = std::move(unheard);
}

PeerWays::Unheard PeerWays::shortest_way(Address gateway, Instant heard_after) const {
    Unheard best{gateway};
    for (const auto& [address, peer] : peers_) {
        if (!peer.unheard || peer.silent_since <= heard_after) continue;
        const auto told = std::ranges::lower_bound(*peer.unheard, gateway, {}, &Unheard::gateway);
        const bool hears_it = told == peer.unheard->end() || told->gateway != gateway;
        if (!hears_it && (!told->via || told->via == self_ || told->wires >= most_wires)) continue;
        const auto wires = static_cast<std::uint8_t>(1 + (hears_it ? 1 : told->wires));
        if (!best.via || wires < best.wires) best = {gateway, address, wires};
    }
    return best;
}

std::vector<Address> PeerWays::review(Instant now, std::span<const Address> gateways, Duration longest_silence) {
    unheard_.clear();
    std::vector<Address> changed;
    for (const Address gateway : gateways) {
        if (gateway == self_) continue;
        Peer& peer = peers_.try_emplace(gateway, Peer{now}).first->second;
        const Unheard way = now >= peer.silent_since + silent_peer_patience
                                ? shortest_way(gateway, now - longest_silence)
                                : Unheard{gateway};
        if (!peer.unheard || now >= peer.silent_since + longest_silence) unheard_.push_back(way);
        if (std::exchange(peer.via, way.via) != way.via) changed.push_back(gateway);
    }
    return changed;
}

std::optional<Address> PeerWays::via(Address gateway) const {
    const auto peer = peers_.find(gateway);
    return peer != peers_.end() ? peer->second.via : std::nullopt;
}

}  // namespace punctual::mesh
