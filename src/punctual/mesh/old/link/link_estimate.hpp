#pragma once

#include <tuple>

#include "punctual/core/time.hpp"
#include "punctual/mesh/old/link/band_samples.hpp"

namespace punctual::mesh::old {

/// What a node has learnt about sending to one neighbour on one channel.
///
/// A try fails for one of two reasons, on different timescales. The signal fades for a second or so, and then every
/// try fails. Or the receiver is busy for a few milliseconds, and the next try may well succeed. Signal strengths
/// are margins: dB over the radio's sensitivity, at full power.
class LinkEstimate {
public:
    /// Starts from a frame heard the other way, on another channel.
    LinkEstimate(Instant now, double margin_db);
    LinkEstimate() : LinkEstimate({}, 0) {}

    void on_success(Instant now, double margin_db);
    void on_failure(Instant now);
    /// The frame never went, because the channel was busy.
    void on_channel_busy(Instant now, bool is_command = false);
    /// The time from handing a frame to the radio until its outcome, waits for a clear channel included.
    void on_try_time(Duration time);
    /// Call this once a second. An idle link's chance of a free receiver slowly rises to `free_chance`.
    void forgive(Instant now, double free_chance);
    /// The neighbour has been heard, so a broken link deserves another try.
    void give_another_chance();

    /// That a try made now succeeds.
    [[nodiscard]] double chance(Instant now) const;
    /// That the signal is strong enough now.
    [[nodiscard]] double signal_chance(Instant now) const;
    /// That a try succeeds when the signal is strong enough.
    [[nodiscard]] double free_chance() const { return free_; }
    /// The same, with the benefit of the doubt where the link has been tried little. A flow is judged by this.
    [[nodiscard]] double hoped_free_chance() const;
    /// How few of the receiver's other senders are hidden from this one, from 0 to 1. A failure tells of one that is.
    /// A busy channel tells of one that is not.
    [[nodiscard]] double clearness() const { return clearness_; }
    /// That a try succeeds, in the long run.
    [[nodiscard]] double delivery() const { return (1 - outage_) * free_; }
    /// The share of time for which the signal is too weak.
    [[nodiscard]] double outage() const { return outage_; }
    /// The same, as it was before the failures since the last success.
    [[nodiscard]] double hoped_outage() const;
    [[nodiscard]] double margin_db() const { return margin_; }
    /// The margin to count on now: two deviations under the expected one.
    [[nodiscard]] double safe_margin_db(Instant now) const;
    /// How much independent evidence `margin_db` rests on.
    [[nodiscard]] double samples() const { return weight_; }
    [[nodiscard]] double try_ms() const { return try_ms_; }
    [[nodiscard]] double try_variance() const { return try_variance_; }
    [[nodiscard]] Instant tried_at() const { return tried_at_; }
    /// After many failures running, a command waits until this for its next try.
    [[nodiscard]] Instant rests_until() const;
    [[nodiscard]] int failures() const { return failures_; }
    /// Every try has failed for so long that the neighbour is taken to be gone.
    [[nodiscard]] bool broken() const { return broken_; }

    /// For how long it had been failing when it was last tried.
    [[nodiscard]] Duration failing_for() const { return failures_ > 0 ? tried_at_ - failing_since_ : Duration{}; }
    /// The same, once it is broken.
    [[nodiscard]] Duration failed_for() const { return broken_ ? failing_for() : Duration{}; }

    /// What a survey has shown of the other channels.
    BandSamples& band() { return band_; }
    [[nodiscard]] const BandSamples& band() const { return band_; }

    /// What outlasts a gateway's restart. A change needs a new version in gateway/saved_place.hpp.
    static auto fields(auto& self) {
        return std::tie(self.tried_at_, self.sampled_at_, self.failing_since_, self.margin_, self.last_margin_,
                        self.weight_, self.outage_, self.free_, self.guessed_, self.doubt_, self.try_ms_,
                        self.try_variance_, self.failures_, self.broken_);
    }

private:
    struct Forecast {
        double margin_db;
        double deviation_db;
    };
    [[nodiscard]] Forecast forecast(Instant now) const;
    [[nodiscard]] double doubt(Instant now) const;
    void add_margin(Instant now, double margin_db);

    Instant tried_at_;
    Instant sampled_at_;
    Instant failing_since_;
    Instant blocked_at_;
    float margin_;
    float last_margin_;
    float weight_;
    float outage_ = 0;
    float free_;
    float guessed_ = 1;     ///< The share of `free_` that is still the first guess.
    float doubt_ = 0;       ///< The log of the odds that the failures since the last success give to a fade.
    float unheard_db_ = 0;  ///< What those failures have taken off `margin_`.
    float clearness_;
    float try_ms_;
    float try_variance_;
    BandSamples band_;
    int failures_ = 0;
    std::uint8_t blocks_ = 0;  ///< Busy channels in a row.
    bool broken_ = false;
};

/// The share of time that a link is too weak, if its mean margin rests on this many samples.
double outage_of(double margin_db, double samples);

}  // namespace punctual::mesh::old
