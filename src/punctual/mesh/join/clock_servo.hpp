#pragma once

#include <tuple>

#include "punctual/mesh/plan/network_time.hpp"

namespace punctual::mesh {

/// A mapping, and how far it may be from that of the node that it was taken from.
struct ClockEstimate {
    ClockMapping mapping;
    double rate_doubt = 0;

    [[nodiscard]] Duration doubt(Instant now) const;
    /// When `doubt` reaches this, if no sample comes.
    [[nodiscard]] Instant doubt_reaches(Duration doubt) const;
};

/// The most that two crystals' rates differ by.
double most_drift(double clock_ppm);

/// Follows a clock that runs steadily, from samples of it. The offset is that of the last sample. The rate is taken
/// over at least half of the servo's life, or over one to two minutes.
class ClockServo {
public:
    struct Sample {
        Instant local;
        NetworkTime network;

        static auto fields(auto& self) { return std::tie(self.local, self.network); }
    };

    /// `rate` is used until one has been measured.
    ClockServo(double clock_ppm, Sample first, double rate = 1);

    void take(Sample sample);

    [[nodiscard]] const ClockEstimate& estimate() const { return estimate_; }
    [[nodiscard]] Instant started_at() const { return started_at_; }
    /// The sample that the rate is taken from.
    [[nodiscard]] Sample base() const { return base_; }

private:
    double most_drift_;
    Instant started_at_;
    Sample base_;
    Sample next_base_;
    ClockEstimate estimate_;
};

}  // namespace punctual::mesh
