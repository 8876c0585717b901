#include "punctual/mesh/join/clock_servo.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

/// How far a sample may be off: by the wire's delays, or by a host's reading of its radio's clock.
constexpr Duration sample_doubt = 15us;
/// What a crystal's rate may change by within `longest_base`, as it warms or cools.
constexpr double wander = 1e-6;
constexpr Duration longest_base = 60s;

}  // namespace

Duration ClockEstimate::doubt(Instant now) const {
    return sample_doubt + scaled(std::chrono::abs(now - mapping.local), rate_doubt);
}

Instant ClockEstimate::doubt_reaches(Duration doubt) const {
    return mapping.local + scaled(doubt - sample_doubt, 1 / std::max(rate_doubt, wander));
}

double most_drift(double clock_ppm) { return 2.01e-6 * clock_ppm + wander; }

ClockServo::ClockServo(double clock_ppm, Sample first, double rate)
    : most_drift_(most_drift(clock_ppm)),
      started_at_(first.local),
      base_(first),
      next_base_(first),
      estimate_{{first.local, first.network, rate}, most_drift_} {}

void ClockServo::take(Sample sample) {
    ClockMapping& mapping = estimate_.mapping;
    if (sample.local <= mapping.local) return;
    mapping = {sample.local, sample.network, mapping.rate};
    const double span = to_seconds(sample.local - base_.local);
    const double rate_doubt = 2 * to_seconds(sample_doubt) / span + wander;
    if (rate_doubt > most_drift_) return;
    // Each gateway that takes over as the source adds its own error to the rate, so the limit leaves room for that.
    mapping.rate =
        std::clamp(to_seconds(sample.network - base_.network) / span, 1 - 1.5 * most_drift_, 1 + 1.5 * most_drift_);
    estimate_.rate_doubt = rate_doubt;
    if (sample.local - next_base_.local > std::min(longest_base, next_base_.local - started_at_)) {
        base_ = next_base_;
        next_base_ = sample;
    }
}

}  // namespace punctual::mesh
