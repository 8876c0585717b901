#pragma once

#include <vector>

#include "punctual/core/evidence.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/forward/bounds_up.hpp"
#include "punctual/mesh/forward/merging.hpp"
#include "punctual/mesh/forward/parcel_queue.hpp"
#include "punctual/mesh/forward/shedding.hpp"
#include "punctual/mesh/forward/ways_up.hpp"
#include "punctual/mesh/forward/window_backoff.hpp"
#include "punctual/mesh/frame/poll.hpp"
#include "punctual/mesh/link/hop_watch.hpp"
#include "punctual/mesh/plan/fitted.hpp"

namespace punctual::mesh {

/// Picks a device's slots towards the gateways, and what goes in each.
///
/// A promised reading goes only in a slot whose bound fits its time left. One that no slot fits is counted, and takes
/// only room that no promised reading needs for its own bound.
class Upward {
public:
    Upward(const SlotClock& clock, WaysUp& ways, BoundsUp& bounds, Queue& queue, Random& random,
           const Fitted::Upward& fitted);

    /// The next turn of an appointment that is worth using. With `hurry`, none is left unused.
    [[nodiscard]] std::optional<Slot> choose_appointment(Instant now, Instant from, bool hurry);
    /// A window, for a device that has no appointment or can't wait for it.
    std::optional<Slot> choose_window(Instant now, Instant from);

    /// The radio was not free for a slot.
    void on_missed(const Slot& slot);
    void pack(Instant now, const Slot& slot, Packer& packer, ParcelQueue& parcels, const HopWatch& watch);
    /// After `pack`, for the answer to a poll.
    [[nodiscard]] Leftover leftover(Instant now) const;
    /// Before the queue lets go of the slot's messages.
    void on_try(Instant now, const Slot& slot, bool delivered);
    void on_objection(Instant now, const Objection& objection) { merging_.on_objection(now, objection); }

    void on_queued(Instant now, const Message& message);
    void on_loss(Instant now, const Queued& item, DropReason reason);
    /// Of its own shedding, or of a relay's on its way.
    [[nodiscard]] FlowRank level(Instant now) const;
    /// Its appointments are half full, its tries collide, or its parent says so.
    [[nodiscard]] bool is_crowded() const;
    [[nodiscard]] WayUpNews news(Instant now);
    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, const Offered& offered);

    void list_hot_memory(HotMemory& hot) const {
        shedding_.list_hot_memory(hot);
        hot.add_items(windows_);
    }

private:
    /// A slot with its bounds.
    struct Option {
        Slot slot;
        Backlog queues;
        ClassBounds bounds;

        /// By the plan, and behind the present queues.
        [[nodiscard]] Instant arrival(const Queued& item) const { return slot.arrival + queues.for_rank(item.rank); }
        [[nodiscard]] bool fits(const Queued& item, Duration wait = {}) const;
        [[nodiscard]] bool is_hopeless(const Queued& item) const;
    };

    /// The order in which messages take a frame's room.
    enum class Tier : std::uint8_t {
        needed,    ///< Its bound fits this slot, and might not fit the turn that it would have to wait for.
        urgent,    ///< A reading, with a bound that fits or not, that a few failures would make late.
        fitting,   ///< It can wait.
        unfit,     ///< It is late by the plan, or is only a repeat.
        spare,     ///< It `goes_last`.
        hopeless,  ///< It is not sent.
    };
    /// With a place in the tier. Equals go in the queue's order, which is by deadline.
    using Precedence = std::pair<Tier, int>;

    /// A message that had better not wait for its appointment.
    struct Spill {
        const Queued* item = nullptr;
        Instant arrival;  ///< If it did.
    };

    [[nodiscard]] Option option(Instant now, const Slot& slot) const;
    void list_windows(Instant now, Instant from);
    [[nodiscard]] bool a_window_fits(const Queued& item) const;
    [[nodiscard]] bool is_worth(const Option& window, const Spill& spill) const;
    [[nodiscard]] Spill first_to_spill(Instant now, const Option& appointment) const;
    const Queued* first_to_go(Instant now, Instant from);
    [[nodiscard]] const WindowBackoff& backoff(Instant now) const;
    [[nodiscard]] double cost(Instant now, const Option& window, const Queued& first, std::size_t all_bits);
    [[nodiscard]] double waiting_bits() const;
    /// It is spare, or its rank has no room here or further on.
    [[nodiscard]] bool goes_last(Instant now, const Queued& item) const;
    /// `backlog` is how long the last of the queue will wait.
    [[nodiscard]] Precedence precedence(Instant now, const Option& here, const Queued& item, Duration backlog) const;
    /// The start of the parent's next news cycle, if the heartbeat of a flow that is shed should wait for that.
    [[nodiscard]] Instant await_news(Instant now, Instant from) const;
    /// How long a reading that can't wait would wait here just now, behind others of its kind.
    [[nodiscard]] Backlog own_queue(Instant now) const { return left_over_.after(now - left_over_at_); }
    void note_left_behind(Instant now, const Option& here);
    [[nodiscard]] double bits_per_cycle() const { return ways_.capacity() * density_; }
    void learn_density(const Slot& slot, const Packer& packer, double packed_bits);
    void forget_outage(Instant now, const LinkState& parent);
    void review_load(Instant now);
    /// A window that is taken for one message is no turn of those that are waiting for the appointment.
    [[nodiscard]] bool is_turn_of_all(const Slot& slot) const;

    const SlotClock& clock_;
    WaysUp& ways_;
    BoundsUp& bounds_;
    Queue& queue_;
    Random& random_;
    const Fitted::Upward& fitted_;
    Merging merging_;
    Shedding shedding_;
    WindowBackoff backoff_;
    WindowBackoff spill_backoff_;
    bool had_outage_ = false;  ///< Of the way through the parent, since that last worked.
    Instant reviewed_at_ = Instant::min();
    Instant own_flow_shed_at_ = Instant::min();
    std::vector<Option> windows_;  ///< As last listed.
    /// How many `Queued::bits` a full frame holds for each bit of its room. Messages share their headers and tags.
    double density_ = 1.2;
    Backlog left_over_;  ///< The most that has lately found an appointment full.
    Instant left_over_at_;
    bool missed_appointment_ = false;
    bool overflowed_ = false;
    /// Its backlog is so long that it needs windows as much as a device without an appointment does.
    bool is_swamped_ = false;
    Cycle spill_cycle_ = 0;
    int spills_ = 0;  ///< In that cycle.
};

}  // namespace punctual::mesh
