#include "punctual/mesh/admission/level.hpp"

#include <utility>

#include "punctual/mesh/admission/standing.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {

void Level::follow(Instant now, double ahead, bool loaded, double other_strain) {
    const double seconds = to_seconds(now - std::exchange(followed_at_, now));
    const double late_share = late_.at(now) / std::max(messages_.at(now), KNOB(N0, 60) / 1000);
    const double excess = std::min(late_share + other_strain, KNOB(CAP, 0.5)) - (value_ < spare_band.to ? KNOB(BEARS, 0.01) : KNOB(BEAR, 0.06));
    boost_ = KNOB(P, 200) * std::max(0.0, std::min(late_share + other_strain, KNOB(CAP, 0.5)) - KNOB(BEAR, 0.06));
    if (excess > 0) {
        const double step = std::min(seconds, 0.1) * KNOB(RISE, 80) * excess;
        value_ = std::min(value_ + step * (value_ < ahead ? KNOB(CATCH, 4) : 1), highest_level);
        calm_s_ = std::max(0.0, calm_s_ - step * KNOB(UPSET, 1));
    } else {
        calm_s_ += seconds;
        const double calm = calm_s_ / KNOB(CALM, 5);
        value_ = std::max(0.0, value_ - seconds * (KNOB(FALL, 6) * (1 + calm * calm) + (loaded ? 0 : KNOB(IDLE, 40))));
    }
    if (KNOB(FIXED, -1) >= 0) value_ = now > Instant{} + 30s ? KNOB(FIXED, -1) : 0;  // DBG
}

}  // namespace punctual::mesh
