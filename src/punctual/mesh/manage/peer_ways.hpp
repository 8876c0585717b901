#pragma once

#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// Finds ways round cut wires between gateways, by distance vectors. All gateways that any chain of wires joins then
/// have the same view of who is ready, so exactly one of them plans, and for all.
class PeerWays {
public:
    static constexpr std::uint8_t most_wires = 6;

    /// A gateway that the teller does not hear itself.
    struct Unheard {
        Address gateway{};
        std::optional<Address> via;  ///< The first on the way round, if there is one.
        std::uint8_t wires = 0;

        static auto fields(auto& self) { return std::tie(self.gateway, self.via, self.wires); }
    };

    explicit PeerWays(Address self) : self_(self) {}

    /// A peer's status has come by its own wire.
    void on_status(Instant now, Address peer, std::vector<Unheard> unheard);
    /// Call it before each status is told. Returns the gateways to which the way has changed.
    std::vector<Address> review(Instant now, std::span<const Address> gateways, Duration longest_silence);
    [[nodiscard]] const std::vector<Unheard>& unheard() const { return unheard_; }
    /// Nothing unless messages for this gateway go round.
    [[nodiscard]] std::optional<Address> via(Address gateway) const;

private:
    struct Peer {
        Instant silent_since;
        std::optional<std::vector<Unheard>> unheard;  ///< Sorted. Nothing before its first status.
        std::optional<Address> via;
    };

    [[nodiscard]] Unheard shortest_way(Address gateway, Instant heard_after) const;

    Address self_;
    std::map<Address, Peer> peers_;
    std::vector<Unheard> unheard_;
};

}  // namespace punctual::mesh
