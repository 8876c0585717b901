#pragma once

#include <set>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// A store of 0.1.0 names no plant. But streams have random names, and neighbours in the ring hold each other's. So two
/// such stores that hold one gateway's batches and share no stream are of two plants, and must exchange nothing.
class Kinship {
public:
    Kinship(const Directory& directory, const Notes& notes, BatchLog& log, Ring& ring);

    /// For a store that the operator has vouched for.
    [[nodiscard]] static Notes vouching_notes();

    /// Call it before anything else is sent on the link.
    void on_link_up(Address peer);
    void on_streams(Address peer, const wire::AdoptedStreams& theirs);

    [[nodiscard]] bool is_stranger(Address peer) const { return strangers_.contains(peer); }
    /// It has met a stranger and no kin, so this store may be the one from elsewhere.
    [[nodiscard]] bool is_in_doubt() const { return !strangers_.empty() && !has_kin_; }
    /// Empty unless it has met a stranger.
    [[nodiscard]] std::string trouble() const;

private:
    Ring& ring_;
    wire::AdoptedStreams own_;
    std::set<Address> strangers_;
    bool has_kin_ = false;
};

}  // namespace punctual
