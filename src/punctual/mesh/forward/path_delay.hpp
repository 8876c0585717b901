#pragma once

#include <array>
#include <cmath>
#include <optional>

#include "punctual/mesh/frame/message.hpp"

// Bounds on a path's delay that hold for any distribution. They assume that its hops are independent, and that the
// statistics are the true ones. journal/setbacks.md has the proof, and compares them with bounds from moments.
namespace punctual::mesh {

/// The lengths of setbacks, in steps. A step is a fixed share of the cycle.
inline constexpr std::array setback_steps{1, 2, 4, 8, 16};
/// A longer setback is a *stall*, which only a flow with a long deadline can bear. One beyond this is a drop.
inline constexpr int stall_steps = 96;

/// A random delay that is at least as likely as the true one to exceed any time: a `base`, and a Poisson number of
/// *setbacks* of each length. Every field adds along a path, and that sum is the convolution of the hops' delays.
struct PathDelay {
    /// For each of the `setback_steps`, and last for stalls and drops.
    using Rates = std::array<float, setback_steps.size() + 1>;

    Duration base{};
    Rates rates{};           ///< The mean numbers of setbacks.
    bool has_drops = false;  ///< If so, the stalls count as drops too.

    /// Covers a hop whose delay exceeds `base` by more than a time with the chance `over(time)`. The hop's longest
    /// setback alone is as likely as that to be so long.
    static PathDelay covering(Duration base, Duration step, const auto& over) {
        constexpr float most_chance = 0.98F;  // Keeps the rates finite. No q is below the rest.
        PathDelay delay{base};
        float longer = 0;
        for (std::size_t index = delay.rates.size(); index-- > 0;) {
            const float chance = over(index == 0 ? 0us : setback_steps.at(index - 1) * step);
            const float rate = chance > 0 ? -std::log1p(-std::min(chance, most_chance)) : 0;
            delay.rates.at(index) = std::max(rate - longer, 0.0F);
            longer += delay.rates.at(index);
        }
        delay.has_drops = delay.rates.back() > 0;
        return delay;
    }
    /// Covers a normal delay.
    static PathDelay normal(Duration mean, Duration deviation, Duration step);

    /// Both leave out stalls and drops.
    [[nodiscard]] Duration mean(Duration step) const;
    [[nodiscard]] Duration deviation(Duration step) const;

    bool operator==(const PathDelay&) const = default;
    friend PathDelay operator+(PathDelay first, const PathDelay& second);
    /// Of so many such hops.
    friend PathDelay operator*(int hops, PathDelay delay);
};

/// The distribution of a `PathDelay`.
class LateChances {
public:
    LateChances(const PathDelay& delay, Duration step);
    /// From its mean and deviation alone, by Cantelli's one-sided form: P(X >= mean + k deviations) <= 1 / (1 + k^2).
    static LateChances chebyshev(const PathDelay& delay, Duration step);

    /// The most that the chance can be of a delay over `limit`, or of a drop.
    [[nodiscard]] double over(Duration limit) const;
    /// The least time that is exceeded with a chance of 1 - q at most.
    [[nodiscard]] std::optional<Duration> bound(double q) const;
    /// From this limit on, `over` falls no further.
    [[nodiscard]] Duration longest() const { return base_ + (static_cast<int>(last_) + stall_steps) * step_; }

private:
    /// Four of the longest setbacks. More than that in all counts as a drop.
    static constexpr std::size_t most_steps = std::size_t{4} * setback_steps.back();

    /// With every stall counted as a drop.
    [[nodiscard]] double over_steps(std::int64_t steps) const;

    Duration base_;
    Duration step_;
    std::array<float, most_steps + 1> over_{};  ///< For each whole number of steps, up to `last_`.
    std::size_t last_ = 0;
    double stalls_ = 0;  ///< Their rate, if none is a drop.
};

}  // namespace punctual::mesh
