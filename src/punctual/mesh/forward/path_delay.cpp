#include "punctual/mesh/forward/path_delay.hpp"

#include <algorithm>
#include <numbers>
#include <numeric>

namespace punctual::mesh {
namespace {

/// A hundredth of what the highest q allows.
constexpr double negligible_chance = (1 - q_classes.back()) / 100;

}  // namespace

PathDelay PathDelay::normal(Duration mean, Duration deviation, Duration step) {
    if (deviation <= 0us) return {mean};
    // A narrow spread is cheaper in the base than as setbacks of a whole step.
    const Duration lead = std::min(3 * deviation, step);
    return covering(mean + lead, step, [&](Duration time) {
        return static_cast<float>(std::erfc(to_ms(lead + time) / to_ms(deviation) / std::numbers::sqrt2) / 2);
    });
}

Duration PathDelay::mean(Duration step) const {
    return base + scaled(step, std::transform_reduce(setback_steps.begin(), setback_steps.end(), rates.begin(), 0.0));
}

Duration PathDelay::deviation(Duration step) const {
    const auto square = [](int steps, double rate) { return rate * steps * steps; };
    return scaled(step, std::sqrt(std::transform_reduce(setback_steps.begin(), setback_steps.end(), rates.begin(), 0.0,
                                                        std::plus(), square)));
}

PathDelay operator+(PathDelay first, const PathDelay& second) {
    first.base += second.base;
    first.has_drops |= second.has_drops;
    std::ranges::transform(first.rates, second.rates, first.rates.begin(), std::plus());
    return first;
}

PathDelay operator*(int hops, PathDelay delay) {
    delay.base *= hops;
    for (float& rate : delay.rates) rate *= static_cast<float>(hops);
    return delay;
}

// Panjer's recursion (ASTIN Bulletin, 1981) for the chance that the setbacks come to exactly so many steps.
LateChances::LateChances(const PathDelay& delay, Duration step)
    : base_(delay.base), step_(step), stalls_(delay.has_drops ? 0 : delay.rates.back()) {
    const double dropped = -std::expm1(-static_cast<double>(delay.rates.back()));
    std::array<double, most_steps + 1> exactly{std::exp(-std::reduce(delay.rates.begin(), delay.rates.end(), 0.0))};
    double left = 1 - exactly[0];
    over_[0] = static_cast<float>(left);
    while (last_ < most_steps && left > dropped + negligible_chance) {
        ++last_;
        double sum = 0;
        for (std::size_t index = 0; index < setback_steps.size(); ++index) {
            const auto steps = static_cast<std::size_t>(setback_steps[index]);
            if (steps <= last_) sum += static_cast<double>(steps) * delay.rates[index] * exactly[last_ - steps];
        }
        exactly[last_] = sum / static_cast<double>(last_);
        left -= exactly[last_];
        over_[last_] = static_cast<float>(left);
    }
}

LateChances LateChances::chebyshev(const PathDelay& delay, Duration step) {
    LateChances chances({delay.base}, step);
    const double mean = to_ms(delay.mean(step) - delay.base);
    const double variance = std::pow(to_ms(delay.deviation(step)), 2);
    chances.last_ = most_steps;
    for (std::size_t steps = 0; steps <= most_steps; ++steps) {
        const double lead = std::max(static_cast<double>(steps) * to_ms(step) - mean, 0.0);
        const double late = variance > 0 ? variance / (variance + lead * lead) : 0;
        chances.over_[steps] = static_cast<float>(std::min(late + delay.rates.back(), 1.0));
    }
    return chances;
}

double LateChances::over_steps(std::int64_t steps) const {
    return steps < 0 ? 1 : over_[std::min(static_cast<std::size_t>(steps), last_)];
}

double LateChances::over(Duration limit) const {
    if (limit < base_) return 1;
    const std::int64_t steps = (limit - base_) / step_;
    // One stall is as many times as likely as none as its rate says. Two count as a drop.
    return over_steps(steps) - stalls_ * (1 - over_steps(steps - stall_steps));
}

std::optional<Duration> LateChances::bound(double q) const {
    for (const int first : {0, stall_steps}) {
        for (int steps = first; steps <= first + static_cast<int>(last_); ++steps) {
            if (const Duration time = base_ + steps * step_; over(time) <= 1 - q) return time;
        }
    }
    return std::nullopt;
}

}  // namespace punctual::mesh
