#pragma once

#include <array>
#include <optional>

#include "punctual/mesh/forward/delay_meter.hpp"

// The distribution of a command's delay on its way down. It spreads smoothly, where a reading's comes in whole cycles,
// so a few quantiles describe it better than setbacks do (journal/setbacks.md).
namespace punctual::mesh {

/// Covers a path's delay: the true one is no more likely to exceed any time.
struct DelayCurve {
    /// The chances of exceeding the `times`. Between those and beyond the last, the chance falls exponentially.
    static constexpr std::array levels{1.0F, 0.6F, 0.2F, 0.03F, 0.002F, 0.0001F};

    std::array<float, levels.size()> times_ms{};  ///< Of the commands that arrive.
    float drop = 0;                               ///< The share that do not.

    [[nodiscard]] DelayCurve later_by(Duration time) const;
};

/// The convolution of one hop's delay with that of the path beyond it.
class CurveSum {
public:
    CurveSum(const HopChances& hop, const DelayCurve& beyond);

    /// The least time that is exceeded with a chance of 1 - q at most. Nothing if the drops alone exceed that.
    [[nodiscard]] std::optional<Duration> bound(double q) const;
    /// Cantelli's one-sided form, for comparison: P(X >= mean + k deviations) <= 1 / (1 + k^2).
    [[nodiscard]] std::optional<Duration> chebyshev_bound(double q) const;
    [[nodiscard]] DelayCurve curve() const;

private:
    /// Two of a hop's longest delays. A sum that is further beyond the shortest counts as a drop.
    static constexpr std::size_t most_points = std::size_t{4} * HopChances::edges.back();

    [[nodiscard]] float time_at(std::size_t point) const { return first_ms_ + static_cast<float>(point) * gap_ms_; }
    /// When the chance of a longer delay has fallen to `level`, or the last point's time.
    [[nodiscard]] float time_of(float level) const;

    float first_ms_;
    float gap_ms_;
    float drop_;
    std::array<float, most_points> over_{};  ///< The chance of a delay beyond each point, for a command that arrives.
    std::size_t points_ = 0;
};

}  // namespace punctual::mesh
