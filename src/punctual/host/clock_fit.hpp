#pragma once

#include "punctual/core/time.hpp"

namespace punctual::host {

/// The likeliest reading of the clock at the other end of a link: a least-squares line through its round trips.
///
/// `PeerClock`'s bounds keep deadlines safe, but are off by the link's delay and jump with each beat. A slot needs a
/// translation that is steady, and the same in both directions.
class ClockFit {
public:
    /// The other clock read `there` at some time between `sent` and `answered`.
    void add(Instant sent, Instant there, Instant answered);
    /// Needs one round trip.
    [[nodiscard]] Instant there(Instant here) const;
    /// The share by which the other clock runs faster.
    [[nodiscard]] double drift() const;

private:
    /// The first sample. The others are measured from it, in microseconds.
    Instant origin_;
    Duration first_offset_{};

    double weight_ = 0;
    double mean_time_ = 0;
    double mean_offset_ = 0;
    double time_variance_ = 0;
    double covariance_ = 0;
};

}  // namespace punctual::host
