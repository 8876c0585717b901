#include "punctual/mesh/forward/bound.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

/// A plan's word counts as this many samples. With fewer, one retry would decide a quiet hop's bound.
constexpr double prior_weight = 32;
/// After so many failures a sender takes another way.
constexpr int planned_retries = 3;
/// A meter's step. A longer one steadies the bound, and holds a passing fade against the hop for longer.
constexpr Duration meter_step = 2s;
/// Keeps exp(theta X) finite. A hop that slow has a Chernoff bound far beyond Chebyshev's.
constexpr double largest_exponent = 600;

std::optional<Duration> to_bound(double ms) {
    if (ms >= to_ms(ClassBounds::none)) return std::nullopt;
    return std::chrono::ceil<Duration>(std::chrono::duration<double, std::milli>(ms));
}

}  // namespace

Delay Delay::fixed(Duration time) {
    const auto ms = static_cast<float>(to_ms(time));
    return {.mean = ms, .tail_mean = ms};
}

Delay operator+(const Delay& first, const Delay& second) {
    return {first.mean + second.mean, first.variance + second.variance, first.tail_mean + second.tail_mean,
            first.drop + second.drop};
}

Delay operator*(int hops, const Delay& delay) {
    const auto times = static_cast<float>(hops);
    return {times * delay.mean, times * delay.variance, times * delay.tail_mean, times * delay.drop};
}

std::optional<Duration> chebyshev_bound(const Delay& delay, double q) {
    const double late = 1 - q - delay.drop;
    if (late <= 0) return std::nullopt;
    return to_bound(delay.mean + std::sqrt(delay.variance * (1 - late) / late));
}

std::optional<Duration> chernoff_bound(const Delay& delay, Theta theta, double q) {
    const double late = 1 - q - delay.drop;
    if (late <= 0) return std::nullopt;
    return to_bound(delay.tail_mean - std::log(late) / theta.per_ms);
}

std::optional<Duration> delay_bound(const Delay& delay, Theta theta, double q) {
    const std::optional<Duration> chebyshev = chebyshev_bound(delay, q);
    const std::optional<Duration> chernoff = chernoff_bound(delay, theta, q);
    return chebyshev && chernoff ? std::min(chebyshev, chernoff) : std::max(chebyshev, chernoff);
}

double verdict_q(double q, Duration pace) { return pace <= timing::telling_pace ? std::min(q, 0.5) : q; }

ClassBounds::ClassBounds(const LateChances& chances) {
    std::ranges::transform(q_classes, bounds_.begin(), [&](double q) { return chances.bound(q).value_or(none); });
}

ClassBounds ClassBounds::plus(Duration base) const {
    ClassBounds longer = *this;
    for (Duration& bound : longer.bounds_) bound = std::min(bound + base, none);
    return longer;
}

void DelaySamples::add(Duration delay, Theta theta, double weight) {
    const double ms = to_ms(delay);
    weight_ += weight;
    sum_ += weight * ms;
    squares_ += weight * ms * ms;
    exponentials_ += weight * (ms == 0 ? 1 : std::exp(std::min(theta.per_ms * ms, largest_exponent)));
}

DelaySamples& DelaySamples::operator+=(const DelaySamples& more) {
    weight_ += more.weight_;
    sum_ += more.sum_;
    squares_ += more.squares_;
    exponentials_ += more.exponentials_;
    drops_ += more.drops_;
    return *this;
}

Delay DelaySamples::delay(Theta theta) const {
    if (weight_ == 0) return {};
    const double mean = sum_ / weight_;
    return {static_cast<float>(mean), static_cast<float>(std::max(0.0, squares_ / weight_ - mean * mean)),
            static_cast<float>(std::log(exponentials_ / weight_) / theta.per_ms),
            static_cast<float>(drops_ / (weight_ + drops_))};
}

DelaySamples planned_hop(Duration first, Duration gap, double success, Theta theta) {
    DelaySamples samples;
    double left = prior_weight;
    for (int failures = 0; failures <= planned_retries; ++failures) {
        const double weight = failures < planned_retries ? left * success : left;
        samples.add(first + failures * gap, theta, weight);
        left -= weight;
    }
    return samples;
}

DelaySamples& HopMeter::present(Instant now) {
    if (now >= newer_since_ + meter_step) {
        older_ = now < newer_since_ + 2 * meter_step ? newer_ : DelaySamples{};
        newer_ = {};
        newer_since_ = now;
    }
    return newer_;
}

DelaySamples HopMeter::samples(Instant now) const {
    DelaySamples all = prior_;
    if (now < newer_since_ + meter_step) all += older_;
    if (now < newer_since_ + 2 * meter_step) all += newer_;
    return all;
}

}  // namespace punctual::mesh
