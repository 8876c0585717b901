#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/routers/router.hpp"

namespace punctual::mesh::old {

/// The time that a message keeps for a path on which every hop contends: enough for about 99 in 100.
Duration need_by_contention(double mean_ms, int hops);

/// Holds messages back so that they share a frame: one alone is mostly header. A message may spend part of its slack
/// at each hop, and waits only if another is likely to come in that time.
class Holding {
public:
    Holding();

    /// A message has been queued: this node's own, or one to relay.
    void on_arrival(Instant now, const Message& message, bool own);
    /// A usual message must keep `need` for the rest of its way.
    [[nodiscard]] Instant release(const Outlook& outlook, Duration need, bool crowded) const;

private:
    FadingRate relayed_frames_;
    Instant relayed_at_;
    Instant own_at_;
    Duration own_gap_{};
};

}  // namespace punctual::mesh::old
