#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/mesh/forward/queue.hpp"
#include "punctual/mesh/forward/ways_up.hpp"
#include "punctual/mesh/plan/fitted.hpp"

namespace punctual::mesh {

/// Measures a device's hop towards the gateways, and bounds the delay of the paths that begin with it.
///
/// The plan says when a reading reaches a gateway from each slot, if nothing fails. Each hop measures its excess over
/// that, and a path's excess is the sum.
class BoundsUp {
public:
    BoundsUp(const SlotClock& clock, const HopGuard& guard, const WaysUp& ways, const Fitted::Upward& fitted);

    /// Before the ways are set, if the first is new.
    void forget_tries();
    /// After the ways are set. A whole new plan outdates their news.
    void on_plan(bool is_whole);

    /// For each message of each try, answered or not.
    void on_try(Instant now, const Slot& slot, Queued& item, bool delivered);
    /// The message has had no room in a slot that was its turn.
    void on_left_behind(Instant now, const Slot& slot, Queued& item);
    void on_expired(Instant now, const Queued& item);
    /// A full queue has dropped a message that had as good a claim as any.
    void on_pushed_out(Instant now) { meter_.add_drop(now); }

    /// On the excess of a reading that is first tried on this link. There are none for a link that does not work.
    [[nodiscard]] ClassBounds class_bounds(Instant now, const LinkState& link) const;
    /// What this device's children are told, while this is its present way.
    [[nodiscard]] Delay news(Instant now, const WaysUp::Way& way) const;
    /// The bound and its verdicts, for a flow of this device's whose readings come at this `pace` and `wait` in queues.
    [[nodiscard]] PathReport assess(Instant now, const WaysUp::Way& way, Duration wait, const FlowSpec& flow,
                                    Duration pace) const;

    Theta theta;

private:
    /// From a random instant until a gateway has the reading.
    struct Planned {
        Delay delay;
        /// The same at its longest, for each equal share of the cycle's instants, from the best share to the worst.
        std::array<Duration, 11> longest{};
    };

    void measure(Instant now, Queued& item, Duration excess);
    void add_sample(Instant now, Duration excess);
    /// Of a reading that is first tried on this link, until its controller has it.
    [[nodiscard]] Delay excess(Instant now, const LinkState& link) const;
    [[nodiscard]] Delay beyond(Instant now, const LinkState& link) const;
    /// The excess as the plan expects it.
    [[nodiscard]] Delay planned_excess(const LinkState& link) const;
    /// The same from the link's far end on.
    [[nodiscard]] Delay planned_beyond(const LinkState& link) const;
    /// An upper bound on the chance that a reading is late, as the mean of that for each share of the cycle. It is
    /// often tighter than `bound`, which takes the wait for a slot to have a tail, or always to be at its longest.
    [[nodiscard]] double chance_late(const Planned& way, const Delay& excess, Duration deadline) const;
    /// On the whole delay of a reading that may come at any instant.
    [[nodiscard]] std::optional<Duration> bound(const Planned& way, const Delay& excess, double q) const;

    const SlotClock& clock_;
    const HopGuard& guard_;
    const WaysUp& ways_;
    const Fitted::Upward& fitted_;
    std::vector<Planned> planned_;  ///< For each way.
    HopMeter meter_;  ///< This hop's excess from failed and missed tries. Waits for room are in `Backlog`.
    Delay usual_hop_;
    Delay planned_hop_;
    Instant settled_at_ = Instant::min();  ///< `never` until a new way's first sample.
};

}  // namespace punctual::mesh
