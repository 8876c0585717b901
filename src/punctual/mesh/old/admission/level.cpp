#include "punctual/mesh/old/admission/level.hpp"

#include <utility>

namespace punctual::mesh::old {
namespace {

/// A flow at q = 0.95 must bear this at two or three nodes of its path.
constexpr double bearable_share = 0.02;
/// Per millisecond. Among fewer messages than this, one that is late says little.
constexpr double least_rate = 0.08;
/// Past this, a fade or a collapse says no more about how much must go.
constexpr double most_strain = 0.8;
/// Commands cannot wait for the integral, so their strain may stop all of the load at once.
constexpr double most_other_strain = 2;
/// The share of the load to stop for each share that is late. Word takes most of a second to act, so more would ring.
constexpr double proportional_gain = 0.5;
constexpr double rise_per_s = 1.6;
/// The share of the load that each step is taken to stop, besides what is seen. It keeps a fade from passing through
/// the priorities that have no traffic here.
constexpr double least_share_per_step = 0.004;
/// Against the promised messages: so many spare ones may be what makes those late.
constexpr double many_spare = 0.1;
/// What is left of a priority is taken to be spread over at least so many steps.
constexpr double least_steps = 12;
/// A node that has not run for longer knows nothing of the time between.
constexpr double longest_rise_s = 0.1;
/// With all of a priority left. The fall grows by as much in `calm_time_s`, and any level is gone within 17 s.
constexpr double fall_per_s = 1.8;
constexpr double calm_time_s = 3.4;
/// Or an alarm after a quiet hour would find the level falling as fast as it can rise.
constexpr double longest_calm_s = 16;
constexpr double calm_s_per_step = 4;
constexpr double unloaded_fall_per_s = 40;

/// Of the priority that `level` is in. The fewer of its flows are left, the more each one that returns adds.
double share_left(double level) {
    for (const Band& band : priority_bands) {
        if (level > band.from) return (band.to - level) / (band.to - band.from);
    }
    return 1;
}

}  // namespace

double Level::raised(Instant now, double from, double share, double total, double ceiling) const {
    double level = from;
    for (std::size_t priority = messages_.size(); priority-- > 0 && share > 0;) {
        const double steps = priority_bands.at(priority).to - level;
        if (steps <= 0) continue;
        const double per_step =
            least_share_per_step + messages_.at(priority).at(now) / total / std::max(steps, least_steps);
        level += std::min(steps, share / per_step);
        share -= steps * per_step;
    }
    return std::min(level, std::max(from, ceiling));
}

void Level::forget() {
    late_ = FadingRate(memory);
    integral_ = value_ = 0;
}

void Level::follow(Instant now, double other_strain, bool loaded, double ceiling) {
    const double seconds = to_seconds(now - std::exchange(followed_at_, now));
    double total = 0;
    for (const FadingRate& rate : messages_) total += rate.at(now);
    total = std::max(total, least_rate);
    ceiling = std::min(ceiling, spare_.at(now) > many_spare * total ? spare_band.to + 1 : highest_level);
    const double excess =
        std::min(late_.at(now) / total, most_strain) + std::min(other_strain, most_other_strain) - bearable_share;
    if (excess > 0) {
        const double share = std::min(seconds, longest_rise_s) * rise_per_s * excess;
        const double before = std::exchange(integral_, raised(now, integral_, share, total, ceiling));
        calm_s_ = std::max(0.0, calm_s_ - (integral_ - before) * calm_s_per_step);
    } else {
        calm_s_ = std::min(calm_s_ + seconds, longest_calm_s);
        const double calm = calm_s_ / calm_time_s;
        const double fall = fall_per_s * (share_left(integral_) + calm * calm) + (loaded ? 0 : unloaded_fall_per_s);
        integral_ = std::max(0.0, integral_ - seconds * fall);
    }
    value_ = raised(now, integral_, proportional_gain * excess, total, ceiling);
}

}  // namespace punctual::mesh::old
