#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/forward/delay_meter.hpp"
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
    void on_pushed_out(Instant now);

    /// Of the excess of a reading that is first tried on this link, until its controller has it.
    [[nodiscard]] LateChances late_chances(Instant now, const LinkState& link) const;
    /// On that excess. There are none for a link that does not work.
    [[nodiscard]] ClassBounds class_bounds(Instant now, const LinkState& link) const;
    /// What this device's children are told, while this is its present way.
    [[nodiscard]] PathDelay news(Instant now, const WaysUp::Way& way) const;
    /// The bound and its verdicts, for a flow of this device's whose readings come at this `pace` and `wait` in queues.
    [[nodiscard]] PathReport assess(Instant now, const WaysUp::Way& way, Duration wait, const FlowSpec& flow,
                                    Duration pace) const;

    /// Of setbacks on the way up.
    [[nodiscard]] Duration step() const;

    void list_hot_memory(HotMemory& hot) const { hot.add_items(hops_); }

private:
    /// What is known of the hop on one link.
    struct Hop {
        Address neighbour{};
        /// The longest planned delay for each equal share of the cycle's instants, from the best share to the worst.
        std::array<Duration, 11> longest{};
        DelayMeter meter;  ///< Of the excess from failed and missed tries. Waits for room are in `Backlog`.
        UnansweredTries unanswered;
        /// Slots are chosen far more often than these change: the meter's word, and the path's setbacks and bounds.
        mutable Instant read_at = Instant::min();
        mutable PathDelay delay;
        mutable std::optional<PathDelay> setbacks;
        mutable ClassBounds bounds;
    };

    /// The first way's, for any neighbour that has none.
    [[nodiscard]] std::size_t place_of(Address neighbour) const;
    /// Takes this `share` of what is left to measure of the message.
    void measure(Instant now, Queued& item, Duration excess, float share = 1);
    void add_sample(Instant now, const Queued& item, Duration excess, float weight);
    [[nodiscard]] PathDelay excess(Instant now, const LinkState& link) const;
    [[nodiscard]] LateChances chances_of(const PathDelay& delay) const;
    /// The excess from the link's far end on, as the plan expects it.
    [[nodiscard]] PathDelay planned_beyond(const LinkState& link) const;
    /// On the whole delay of a reading that may come at any instant.
    [[nodiscard]] static std::optional<Duration> bound(const Hop& hop, const LateChances& excess, double q);

    const SlotClock& clock_;
    const HopGuard& guard_;
    const WaysUp& ways_;
    const Fitted::Upward& fitted_;
    std::vector<Hop> hops_;                ///< For each way.
    Instant settled_at_ = Instant::min();  ///< `never` until a new way's first sample.
};

}  // namespace punctual::mesh
