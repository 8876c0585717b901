#include "punctual/mesh/forward/delay_curve.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh {
namespace {

constexpr auto& levels = DelayCurve::levels;
/// A tenth of the last level. The tables end there.
constexpr float least_chance = levels.back() / 10;

/// How far a chance is from the level before `upper` to that one, as the curve goes.
float share_of_stretch(float chance, std::size_t upper) {
    return std::log(chance / levels.at(upper - 1)) / std::log(levels.at(upper) / levels.at(upper - 1));
}

/// Fills `over` with the curve's chances at points `gap_ms` apart, from its first time on. Returns how many count.
std::size_t tabulate(const DelayCurve& curve, float gap_ms, std::span<float> over) {
    const auto& times = curve.times_ms;
    std::size_t point = 0;
    const auto time = [&] { return times.front() + static_cast<float>(point) * gap_ms; };
    for (std::size_t upper = 1; upper < levels.size(); ++upper) {
        const float length = times.at(upper) - times.at(upper - 1);
        if (length <= 0) continue;
        const float slope = std::log(levels.at(upper) / levels.at(upper - 1)) / length;
        const float fall = std::exp(slope * gap_ms);
        float chance = levels.at(upper - 1) * std::exp(slope * (time() - times.at(upper - 1)));
        const bool is_last = upper + 1 == levels.size();
        for (; point < over.size() && (is_last ? chance > least_chance : time() < times.at(upper)); chance *= fall)
            over[point++] = chance;
    }
    return point;
}

}  // namespace

DelayCurve DelayCurve::later_by(Duration time) const {
    DelayCurve later = *this;
    for (float& time_ms : later.times_ms) time_ms += static_cast<float>(to_ms(time));
    return later;
}

CurveSum::CurveSum(const HopChances& hop, const DelayCurve& beyond)
    : first_ms_(beyond.times_ms.front()),
      gap_ms_(static_cast<float>(to_ms(hop.edge(1)) / 2)),
      drop_(beyond.drop + hop.over.back()) {
    std::array<float, most_points> far{};
    const std::size_t far_points = tabulate(beyond, gap_ms_, far);
    for (std::size_t bin = 0; bin < hop.over.size(); ++bin) {
        const float chance = ((bin == 0 ? 1 : hop.over[bin - 1]) - hop.over[bin]) / (1 - hop.over.back());
        if (chance <= 0) continue;
        // That is the middle of a narrow bin, and near the end of a wide one.
        const auto shift = static_cast<std::size_t>(std::max(2 * HopChances::edges[bin] - 1, 0));
        const std::size_t end = std::min(shift + far_points, most_points);
        for (std::size_t point = 0; point < shift; ++point) over_[point] += chance;
        for (std::size_t point = shift; point < end; ++point) over_[point] += chance * far[point - shift];
        points_ = std::min(end + 1, most_points);
    }
    const float too_late = over_.back();
    drop_ += too_late;
    for (std::size_t point = 0; point < points_; ++point) over_[point] -= too_late;
}

float CurveSum::time_of(float level) const {
    std::size_t point = 0;
    while (point + 1 < points_ && over_[point] > level) ++point;
    return time_at(point);
}

std::optional<Duration> CurveSum::bound(double q) const {
    const double late = 1 - q - drop_;
    return late > 0 ? std::optional(from_ms(time_of(static_cast<float>(late)))) : std::nullopt;
}

std::optional<Duration> CurveSum::chebyshev_bound(double q) const {
    const double late = 1 - q - drop_;
    if (late <= 0) return std::nullopt;
    double mean = 0;
    double square = 0;
    for (std::size_t point = 0; point < points_; ++point) {
        mean += over_[point];
        square += over_[point] * static_cast<double>(2 * point + 1);
    }
    return from_ms(first_ms_ + gap_ms_ * (mean + std::sqrt(std::max(square - mean * mean, 0.0) * (1 - late) / late)));
}

DelayCurve CurveSum::curve() const {
    DelayCurve curve{.drop = drop_};
    auto& times = curve.times_ms;
    for (std::size_t level = 1; level < levels.size(); ++level) times.at(level) = time_of(levels.at(level));
    // Each stretch between two quantiles is put off until it lies above the table.
    std::array<float, levels.size()> lifts{};
    std::size_t upper = 1;
    for (std::size_t point = 0; point < points_ && over_[point] > levels.back(); ++point) {
        while (over_[point] <= levels.at(upper)) ++upper;
        if (upper == 1) continue;
        const float covered = std::lerp(times.at(upper - 1), times.at(upper), share_of_stretch(over_[point], upper));
        for (const std::size_t end : {upper - 1, upper})
            lifts.at(end) = std::max(lifts.at(end), time_at(point) - covered);
    }
    for (std::size_t level = 1; level < levels.size(); ++level)
        times.at(level) = std::max(times.at(level) + lifts.at(level), times.at(level - 1));
    // The first stretch is the most bent, so only its start is put off.
    times[0] = first_ms_;
    for (std::size_t point = 0; point < points_ && over_[point] > levels[1]; ++point) {
        const float share = std::max(share_of_stretch(over_[point], 1), 0.0F);
        times[0] = std::max(times[0], (time_at(point) - share * times[1]) / (1 - share));
    }
    return curve;
}

}  // namespace punctual::mesh
