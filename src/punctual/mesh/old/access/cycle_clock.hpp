#pragma once

#include "punctual/mesh/old/access/ticks.hpp"

namespace punctual::mesh::old {

/// Where in its gateway's cycle a node is. A device learns that from its parent's answers, and from two of them how
/// fast its own crystal runs. Positions are in ticks, counted on through the cycles.
class CycleClock {
public:
    explicit CycleClock(const Hardware& hardware);

    /// For a gateway, whose own clock is the cycle's.
    void lead(Instant origin, CycleName name);
    /// The parent's cycle was at `phase` at this instant. False if that is another cycle than the one kept so far.
    bool follow(Instant at, CycleName name, Phase phase);

    [[nodiscard]] CycleName name() const { return name_; }
    /// When it may have drifted too far to aim at a neighbour's free time.
    [[nodiscard]] Instant stale_at() const { return stale_at_; }
    [[nodiscard]] Instant set_at() const { return anchor_; }
    [[nodiscard]] Duration tick() const { return tick_; }
    [[nodiscard]] Duration cycle() const { return ticks_per_cycle * tick_; }

    [[nodiscard]] double position(Instant at) const {
        return position_ + static_cast<double>((at - anchor_).count()) * pace_;
    }
    [[nodiscard]] Instant instant(double position) const {
        return anchor_ + Duration(std::llround((position - position_) / pace_));
    }
    [[nodiscard]] Phase phase(Instant at) const;
    /// The position at which this tick next begins, from `at` on.
    [[nodiscard]] std::int64_t next(int tick, Instant at) const;

private:
    Duration tick_;
    double most_drift_;
    CycleName name_ = 0;
    Instant anchor_;
    double position_ = 0;  ///< At the anchor.
    double pace_;          ///< Ticks in a microsecond.
    Duration followed_for_{};
    Instant stale_at_ = Instant::min();
};

constexpr Berth spare_berth(std::int64_t position) {
    return (position / ticks_per_cycle & 1) != 0 ? Berth::odd_spare : Berth::even_spare;
}

}  // namespace punctual::mesh::old
