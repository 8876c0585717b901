#include "punctual/host/clock_fit.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::host {
namespace {

/// What is left of a sample's weight after each later one. That remembers half a minute of beats, over which a
/// crystal's rate holds.
constexpr double kept_weight = 1 - 1.0 / 300;
/// Round trips under this count alike, so that one lucky sample does not outweigh all others.
constexpr Duration quick_round_trip = 200us;
/// Over less than about a second, the link's jitter outweighs any drift. This variance, in square microseconds, holds
/// the slope near zero until the samples are spread wider.
constexpr double least_time_variance = 1e11;

double in_us(Duration duration) { return static_cast<double>(duration.count()); }

}  // namespace

void ClockFit::add(Instant sent, Instant there, Instant answered) {
    const Instant middle = sent + (answered - sent) / 2;
    if (weight_ == 0) {
        origin_ = middle;
        first_offset_ = there - middle;
    }
    // A slow trip was usually held up in one direction only, so its error grows faster than its length.
    const double weight = std::pow(in_us(std::max(answered - sent, quick_round_trip)), -4);
    weight_ = kept_weight * weight_ + weight;
    const double share = weight / weight_;
    const double time = in_us(middle - origin_) - mean_time_;
    const double offset = in_us(there - middle - first_offset_) - mean_offset_;
    mean_time_ += share * time;
    mean_offset_ += share * offset;
    time_variance_ = (1 - share) * (time_variance_ + share * time * time);
    covariance_ = (1 - share) * (covariance_ + share * time * offset);
}

double ClockFit::drift() const { return covariance_ / (time_variance_ + least_time_variance); }

Instant ClockFit::there(Instant here) const {
    return here + first_offset_ + Duration(std::llround(mean_offset_ + drift() * (in_us(here - origin_) - mean_time_)));
}

}  // namespace punctual::host
