#pragma once

#include <vector>

#include "punctual/mesh/access/slot.hpp"

namespace punctual::mesh {

/// What a hop costs a message of its time left, beyond the time that passes: rounding, and doubt of the far clock.
Delay hop_toll(Instant now, const HopGuard& guard, const LinkState& link);

/// A device's planned links towards the gateways, and the statistics of the paths that begin with them.
///
/// The plan says when a reading reaches a gateway from each slot, if nothing fails. Each hop measures its excess over
/// that, and a path's excess is the sum.
class WaysUp {
public:
    struct Way {
        LinkState* link = nullptr;
        Delay planned;  ///< From a random instant until a gateway has the reading.
        /// The same at its longest, for each equal share of the cycle's instants, from the best share to the worst.
        std::array<Duration, 11> longest{};
    };

    WaysUp(const SlotClock& clock, const HopGuard& guard);

    void set_links(std::span<LinkState> links);
    /// Before `set_links`, for a way that is new.
    void forget_tries() {
        meter = {};
        success = 1;
        settled_at_ = ways_.empty() ? Instant::min() : never;
    }
    /// Of this hop's excess.
    void add_sample(Instant now, Duration excess);
    /// The parent's is first.
    [[nodiscard]] std::span<const Way> all() const { return ways_; }
    /// Null unless it has appointments.
    [[nodiscard]] LinkState* appointed() const;
    /// The bits that the parent's slots hold in a cycle.
    [[nodiscard]] double capacity() const { return capacity_; }
    /// What windows add to that, for a link that has appointments.
    [[nodiscard]] double reserve() const { return reserve_; }
    [[nodiscard]] bool has_ample_windows() const { return reserve_ > 0; }

    [[nodiscard]] bool has_clock(Instant now, const LinkState& link) const;
    [[nodiscard]] static bool is_closed(Instant now, const LinkState& link);
    /// It is not broken or closed, and frames can be sealed for it.
    [[nodiscard]] bool works(Instant now, const LinkState& link) const;
    /// The parent's if that works, or else the quickest that does, or else any that has a clock.
    [[nodiscard]] const Way* present(Instant now) const;
    [[nodiscard]] Instant cut_off_since() const;

    /// Of a reading that is first tried on this link, until its controller has it.
    [[nodiscard]] Delay excess(Instant now, const LinkState& link) const;
    /// On that excess. There are none for a link that does not work.
    [[nodiscard]] ClassBounds class_bounds(Instant now, const LinkState& link) const;
    /// The excess as the plan expects it.
    [[nodiscard]] Delay planned_excess(const LinkState& link) const;
    /// The same from the link's far end on.
    [[nodiscard]] Delay planned_beyond(const LinkState& link) const;
    /// An upper bound on the chance that a reading is late, as the mean of that for each share of the cycle. It is
    /// often tighter than `bound`, which takes the wait for a slot to have a tail, or always to be at its longest.
    [[nodiscard]] double chance_late(const Way& way, const Delay& excess, Duration deadline) const;
    /// On the whole delay of a reading that may come at any instant.
    [[nodiscard]] std::optional<Duration> bound(const Way& way, const Delay& excess, double q) const;
    /// The backlogs beyond the link, which drain while no news comes.
    [[nodiscard]] static Backlog queues(Instant now, const LinkState& link) {
        return link.news_at == Instant::min() ? Backlog{} : link.news.queues.after(now - link.news_at);
    }
    [[nodiscard]] static FlowRank level(Instant now, const LinkState& link);
    [[nodiscard]] Slot appointment_slot(std::size_t index, SlotClock::Turn turn) const;

    Theta theta;
    HopMeter meter;      ///< This hop's excess from failed and missed tries. Waits for room are in `Backlog`.
    double success = 1;  ///< Of recent tries in appointments, or with messages.

private:
    [[nodiscard]] Delay beyond(Instant now, const LinkState& link) const;

    const SlotClock& clock_;
    const HopGuard& guard_;
    std::vector<Way> ways_;
    Delay usual_hop_;
    Delay planned_hop_;
    double capacity_ = 1;
    double reserve_ = 0;
    Instant settled_at_ = Instant::min();  ///< `never` until a new way's first sample.
};

}  // namespace punctual::mesh
