#include "punctual/mesh/forward/window_backoff.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh {
namespace {

/// In cycles. A node whose tries all fail makes two a second. More would find a way out of a fade sooner, and a crowd
/// of some hundreds would fill the air. One failure is forgotten in this time.
constexpr double longest_pause = 16;
/// What is vital is rare, and soon late.
constexpr double longest_vital_pause = 2;
constexpr double doublings = 5;
/// The debt from which vital messages pause. The last class does so from a debt of one.
constexpr double most_tolerated = 6;
/// With fewer channels, a retry so often spoils another frame that a crowd collapses before it has that debt. Each
/// channel less takes one off it.
constexpr double ample_channels = 5;

}  // namespace

WindowBackoff::WindowBackoff(const SlotClock& clock, double least_success)
    : cycle_(clock.timing.cycle()),
      least_success_(least_success),
      lacking_channels_(std::max(ample_channels - static_cast<double>(clock.channels), 0.0)) {}

void WindowBackoff::on_try(Instant now, bool delivered, double usual_success) {
    if (debt_ > 0) debt_ = std::max(0.0, debt_ - to_ms(now - tried_at_) / to_ms(cycle_) / longest_pause);
    debt_ =
        std::clamp(debt_ + 2 * (least_success_ * usual_success - (delivered ? 1 : 0)), 0.0, most_tolerated + doublings);
    tried_at_ = now;
}

Instant WindowBackoff::open_at(FlowRank rank) const {
    const double lesser = is_vital(rank) ? 0 : static_cast<double>(class_of(rank)) / last_class;
    const double excess = debt_ - std::max(std::lerp(most_tolerated, 1, lesser) - lacking_channels_, 1.0);
    if (excess <= 0) return Instant::min();
    const double longest = is_vital(rank) ? longest_vital_pause : longest_pause;
    return tried_at_ + scaled(cycle_, longest * std::exp2(std::min(excess - doublings, 0.0)));
}

}  // namespace punctual::mesh
