#include "punctual/mesh/join/clock_servo.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// How far two neighbours that have settled are apart, at about the 99th percentile.
constexpr Duration sample_doubt = 15us;
/// What a crystal's rate may change by within `longest_base`, as it warms or cools.
constexpr double wander = 1e-6;
constexpr Duration longest_base = 60s;

}  // namespace

ClockServo::ClockServo(double clock_ppm, Sample first, double rate)
    : most_drift_(2.01e-6 * clock_ppm + wander),
      started_at_(first.local),
      last_(first),
      base_(first),
      next_base_(first),
      rate_(rate),
      rate_doubt_(most_drift_) {}

void ClockServo::take(Sample sample) {
    if (sample.local <= last_.local) return;
    last_ = sample;
    const double span = to_seconds(sample.local - base_.local);
    const double rate_doubt = 2 * to_seconds(sample_doubt) / span + wander;
    if (rate_doubt > most_drift_) return;
    // Each gateway that takes over as the source adds its own error to the rate, so the limit leaves room for that.
    rate_ = std::clamp(to_seconds(sample.network - base_.network) / span, 1 - 2 * most_drift_, 1 + 2 * most_drift_);
    rate_doubt_ = rate_doubt;
    if (sample.local - next_base_.local > std::min(longest_base, next_base_.local - started_at_)) {
        base_ = next_base_;
        next_base_ = sample;
    }
}

Duration ClockServo::doubt(Instant now) const {
    return sample_doubt + scaled(std::chrono::abs(now - last_.local), rate_doubt_);
}

Instant ClockServo::doubt_reaches(Duration doubt) const {
    return last_.local + scaled(doubt - sample_doubt, 1 / std::max(rate_doubt_, wander));
}

}  // namespace punctual::mesh
