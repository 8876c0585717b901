#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/admission/standing.hpp"

namespace punctual::mesh::old {

/// A node's own limit: the standing under which flows must stop, so that it can keep its promises to the rest.
///
/// It is a PI controller on the share of promised messages that run out of time here, so it assumes no capacity. The
/// proportional part meets an alarm's first second and is given back at once. The integral finds what the node can
/// carry, and falls ever faster while nothing is late. journal/admission.md has the measurements.
class Level {
public:
    /// A promised message has been queued here.
    void on_message(Instant now, std::uint8_t priority) {
        messages_.at(std::min(priority, lowest_priority)).add(now, 1);
    }
    /// A spare reading has been. While those are many, the level sheds nothing else.
    void on_spare(Instant now) { spare_.add(now, 1); }
    /// So many have run out of time for lack of air.
    void on_late(Instant now, double messages) { late_.add(now, messages); }

    /// Moves the level on to `now`. `other_strain` counts as that share of late messages. It rises no further than
    /// `ceiling`.
    void follow(Instant now, double other_strain, bool loaded, double ceiling = highest_level);
    /// The cause of all lateness so far is gone.
    void forget();
    [[nodiscard]] double value() const { return value_; }

private:
    static constexpr Duration memory = 250ms;

    /// The level above `from` that would stop this share of the `total` rate of messages.
    [[nodiscard]] double raised(Instant now, double from, double share, double total, double ceiling) const;

    std::array<FadingRate, lowest_priority + 1> messages_{FadingRate(memory), FadingRate(memory), FadingRate(memory),
                                                          FadingRate(memory)};
    FadingRate spare_{memory};
    FadingRate late_{memory};
    double value_ = 0;
    double integral_ = 0;
    double calm_s_ = 0;  ///< For how long it has been falling, less some for each step that it has risen.
    Instant followed_at_;
};

}  // namespace punctual::mesh::old
