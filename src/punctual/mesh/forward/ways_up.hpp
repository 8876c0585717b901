#pragma once

#include <vector>

#include "punctual/mesh/access/slot.hpp"

namespace punctual::mesh {

/// What a hop costs a message of its time left, beyond the time that passes: rounding, and doubt of the far clock.
Duration hop_toll(Instant now, const HopGuard& guard, const LinkState& link);

inline constexpr int sampled_phases = 66;
/// The plan's times to a gateway, for readings that come at evenly spread instants of the cycle. The shortest is first.
using PlannedDelays = std::array<Duration, sampled_phases>;
PlannedDelays planned_delays(const LinkState& link, const Timing& timing);

/// A device's planned links towards the gateways.
class WaysUp {
public:
    struct Way {
        LinkState* link = nullptr;
        Duration planned{};  ///< The mean time from a random instant until a gateway has the reading.
    };

    WaysUp(const SlotClock& clock, const HopGuard& guard) : clock_(clock), guard_(guard) {}

    void set_links(std::span<LinkState> links);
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

    /// The backlogs beyond the link, which drain while no news comes.
    [[nodiscard]] static Backlog queues(Instant now, const LinkState& link) {
        return link.news_at == Instant::min() ? Backlog{} : link.news.queues.after(now - link.news_at);
    }
    [[nodiscard]] static FlowRank level(Instant now, const LinkState& link);
    [[nodiscard]] Slot appointment_slot(std::size_t index, SlotClock::Turn turn) const;

    double success = 1;  ///< Of recent tries in appointments, or with messages.

private:
    const SlotClock& clock_;
    const HopGuard& guard_;
    std::vector<Way> ways_;
    double capacity_ = 1;
    double reserve_ = 0;
};

}  // namespace punctual::mesh
