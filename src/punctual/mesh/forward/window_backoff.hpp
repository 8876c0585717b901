#pragma once

#include "punctual/mesh/access/slot_clock.hpp"
#include "punctual/mesh/forward/rank.hpp"

namespace punctual::mesh {

/// Exponential backoff from receive windows, for a node whose tries there keep failing. Lesser flows wait first.
///
/// A window reserves no air. If every device of a bursting crowd retried in them at will, they would spoil each other's
/// frames, and the appointments and commands around them too.
class WindowBackoff {
public:
    /// Nothing waits while more than `least_success` of the tries succeed.
    explicit WindowBackoff(const SlotClock& clock, double least_success = 0.5);

    /// `usual_success` is that of tries that have no rivals. No pause mends their failures.
    void on_try(Instant now, bool delivered, double usual_success = 1);
    /// From when a message of this rank may take a window.
    [[nodiscard]] Instant open_at(FlowRank rank) const;

private:
    Duration cycle_;
    double least_success_;
    double lacking_channels_;
    double debt_ = 0;  ///< At an even `least_success_`, the failures that no success or lapse of time has made up for.
    Instant tried_at_;
};

}  // namespace punctual::mesh
