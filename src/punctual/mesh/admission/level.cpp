#include "punctual/mesh/admission/level.hpp"

#include <utility>

#include "punctual/mesh/admission/standing.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
namespace {

/// About what a flow at q = 0.95 can bear on its whole path, where one node is usually the worst by far.
const double bearable_share = KNOB(BEAR, 0.03);
/// Per millisecond. Among fewer messages than this, one that is late says little.
constexpr double least_rate = 0.08;
/// Past this, a fade or a collapse says no more about how much must go.
constexpr double most_strain = 0.5;
/// In steps for each share that is too much. A wide band has about 100, and word takes most of a second to act.
const double proportional_gain = KNOB(P, 150);
const double rise_per_s = KNOB(RISE, 130);
/// A node that has not run for longer knows nothing of the time between.
constexpr double longest_rise_s = 0.1;
/// The fall has doubled after `calm_time_s`, so the highest level is gone within 13 s.
constexpr double fall_per_s = 6;
constexpr double calm_time_s = 5;
constexpr double unloaded_fall_per_s = 40;

}  // namespace

void Level::follow(Instant now, double other_strain, bool loaded) {
    const double seconds = to_seconds(now - std::exchange(followed_at_, now));
    const double late_share = late_.at(now) / std::max(messages_.at(now), least_rate);
    const double excess = std::min(late_share + other_strain, most_strain) - bearable_share;
    if (excess > 0) {
        const double step = std::min(seconds, longest_rise_s) * rise_per_s * excess;
        integral_ = std::min(integral_ + step, highest_level);
        calm_s_ = std::max(0.0, calm_s_ - step);
    } else {
        calm_s_ += seconds;
        const double calm = calm_s_ / calm_time_s;
        const double fall = fall_per_s * (1 + calm * calm) + (loaded ? 0 : unloaded_fall_per_s);
        integral_ = std::max(0.0, integral_ - seconds * fall);
    }
    value_ = std::min(integral_ + proportional_gain * std::max(0.0, excess), highest_level);
}

}  // namespace punctual::mesh
