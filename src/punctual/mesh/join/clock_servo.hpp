#pragma once

#include <tuple>

#include "punctual/mesh/plan/network_time.hpp"

namespace punctual::mesh {

/// Follows another node's network time, from samples of it.
///
/// The offset is that of the last sample. The rate is taken over at least half of the servo's life, or over one to two
/// minutes: over less, each hop would amplify the errors of the one before.
class ClockServo {
public:
    struct Sample {
        Instant local;
        NetworkTime network;

        static auto fields(auto& self) { return std::tie(self.local, self.network); }
    };

    ClockServo() = default;
    /// `rate` is used until one has been measured.
    ClockServo(double clock_ppm, Sample first, double rate = 1);

    void take(Sample sample);

    [[nodiscard]] ClockMapping mapping() const { return {last_.local, last_.network, rate_}; }
    [[nodiscard]] Instant started_at() const { return started_at_; }
    /// How far the mapping may be from its source's.
    [[nodiscard]] Duration doubt(Instant now) const;
    /// When `doubt` reaches this, if no sample comes.
    [[nodiscard]] Instant doubt_reaches(Duration doubt) const;

    static auto fields(auto& self) {
        return std::tie(self.most_drift_, self.started_at_, self.last_, self.base_, self.next_base_, self.rate_,
                        self.rate_doubt_);
    }

private:
    double most_drift_ = 0;  ///< Between any two crystals.
    Instant started_at_;
    Sample last_;
    Sample base_;  ///< The rate is taken from here to `last_`.
    Sample next_base_;
    double rate_ = 1;
    double rate_doubt_ = 0;
};

}  // namespace punctual::mesh
