#pragma once

#include "punctual/mesh/forward/fading_rate.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {

/// A node's own limit: the standing under which flows must stop, so that it can keep its promises to the rest.
/// It rises while too many promised messages run out of time here, and falls ever faster while few do.
class Level {
public:
    /// A promised message has been queued here.
    void on_message(Instant now) { messages_.add(now, 1); }
    /// So many have run out of time.
    void on_late(Instant now, double messages) { late_.add(now, messages); }

    /// Moves the level on to `now`. `ahead` is that of the path beyond, and `other_strain` counts as a share of late messages.
    void follow(Instant now, double ahead, bool loaded, double other_strain);
    double rate(Instant now) const { return 1000 * messages_.at(now); }
    [[nodiscard]] double value() const { return std::min(value_ + boost_, 252.0); }

private:
    FadingRate messages_{from_ms(KNOB(MEM, 250))};
    FadingRate late_{from_ms(KNOB(MEM, 250))};
    double value_ = 0;
    double boost_ = 0;
    double calm_s_ = 0;  ///< Since it last rose.
    Instant followed_at_;
};

}  // namespace punctual::mesh
