#pragma once

#include <set>
#include <vector>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// The lives of this gateway that its disk accounts for, and those that it has known each peer in. A peer that
/// has last known a life that the disk does not list shows that the disk has been replaced or put back.
class Lives {
public:
    Lives(std::uint64_t life, const Notes& notes, BatchLog& log);

    /// An offer has only the latest lives, unless the peer's last showed that it may lack earlier ones.
    void describe(Address peer, wire::Offer& offer);
    /// A peer's earlier life is forgotten only once its disk accounts for it.
    void on_offer(Address peer, const wire::Offer& offer);

    /// Notes the last lives of the peers that are no longer listed.
    void follow(const Ring& ring);
    /// Whether it has been off the lists since the last life that is known of it.
    [[nodiscard]] bool had_left(Address peer) const;

    [[nodiscard]] bool accounts_for(std::uint64_t life) const;
    /// Call it once the doubt that covers these lives is noted, or if it accounts for the last. A backup of a peer may
    /// name any of them.
    void account_for(const std::vector<std::uint64_t>& lives);
    [[nodiscard]] bool saved() const;

private:
    struct PeersLives {
        Address peer{};
        std::vector<std::uint64_t> lives;
        static auto fields(auto& self) { return std::tie(self.peer, self.lives); }
    };
    struct Kept {
        std::vector<std::uint64_t> own;  ///< This life is the last.
        std::vector<PeersLives> peers;
        static auto fields(auto& self) { return std::tie(self.own, self.peers); }
    };

    void save();

    BatchLog& log_;
    Kept kept_;
    std::vector<std::uint64_t> left_in_;
    std::set<Address> owed_all_;
};

}  // namespace punctual
