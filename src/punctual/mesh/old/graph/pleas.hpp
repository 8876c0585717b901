#pragma once

#include <algorithm>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// Notices an orphan that keeps soliciting although it is answered. This node may be its only hope, on a link that is
/// too weak on this node's channel, so the node tries another. A move costs its other children a moment, so moves
/// become ever rarer.
class Pleas {
public:
    /// True if it is time to move.
    bool on_solicit(Instant now, Address orphan, std::uint32_t epoch) {
        // One that has restarted since may have heard every answer.
        if (now > last_at_ + memory || (orphan == orphan_ && epoch != epoch_)) {
            orphan_ = orphan;
            epoch_ = epoch;
            count_ = 0;
        }
        if (orphan != orphan_) return false;
        last_at_ = now;
        if (++count_ < pleas_to_move || now < may_move_at_) return false;
        count_ = 0;
        may_move_at_ = now + rest_;
        rest_ = std::min<Duration>(2 * rest_, 1h);
        return true;
    }

private:
    static constexpr int pleas_to_move = 4;
    static constexpr Duration memory = 25s;

    Address orphan_{};
    std::uint32_t epoch_ = 0;
    int count_ = 0;
    Instant last_at_ = Instant::min();
    Instant may_move_at_ = Instant::min();
    Duration rest_ = 10s;
};

}  // namespace punctual::mesh::old
