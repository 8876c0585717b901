#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "punctual/gateway/outlet.hpp"
#include "punctual/wire/control.hpp"

namespace punctual {

/// A list of checkpoints, encoded once for all the clients.
struct CheckpointList {
    static std::shared_ptr<const CheckpointList> of(const wire::Checkpoints& checkpoints);

    wire::CheckpointDigest digest = 0;
    Buffer message;
};

/// The lists of checkpoints on their way to one client. Every gateway has the same to give, so each offers them by
/// their digests, and the client asks one gateway for those that it lacks.
class CheckpointFeed {
public:
    using List = std::shared_ptr<const CheckpointList>;

    CheckpointFeed(Outlet<wire::ToController>& outlet, LinkId link) : outlet_(outlet), link_(link) {}

    /// Offers these in place of all that it has offered so far.
    void restart(Instant now, const std::vector<List>& all);
    /// Sends it unasked.
    void push(const List& list);
    /// It goes with the next `offer`.
    void add(Instant now, List list);
    /// Call it before any message by which the client may take it that it has this gateway's checkpoints.
    void offer();
    /// Returns false if one of them is no longer on offer.
    bool serve(const wire::CheckpointsWanted& wanted);
    void drop_old_offers(Instant now);

    /// Lists have been left out, so it has to be restarted.
    void interrupt() { interrupted_ = true; }
    [[nodiscard]] bool interrupted() const { return interrupted_; }

private:
    struct Offered {
        wire::CheckpointDigest digest = 0;
        Instant at;
        List list;  ///< Null once it has been sent.
    };

    Outlet<wire::ToController>& outlet_;
    LinkId link_;
    std::deque<Offered> offered_;  ///< The newest first.
    wire::CheckpointsOffered next_;
    bool interrupted_ = false;
};

}  // namespace punctual
