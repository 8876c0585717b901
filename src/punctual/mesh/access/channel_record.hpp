#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/link/neighbours.hpp"

namespace punctual::mesh {

/// The mean margin of the link to a neighbour over all channels, as far as it is known.
double band_margin_db_of(const Neighbour& neighbour);

/// How one link has done on each channel. Multipath and fading differ between channels by about 4 dB, so the best two
/// of sixteen are about 6 dB over the link's mean, and a hidden rival spoils one channel only.
class ChannelRecord {
public:
    /// `margin_db` is the link's mean over the band. Others contend on the `crowded` channels.
    ChannelRecord(double margin_db, ChannelSet crowded, Random& random);

    void on_success(Instant now, Channel channel, double margin_db);
    void on_failure(Instant now, Channel channel);

    /// In dB of margin, up to what is plenty, less what failures and rivals are worth.
    [[nodiscard]] double worth(Instant now, Channel channel) const;
    /// Nothing if `allowed` is empty.
    [[nodiscard]] std::optional<Channel> best(Instant now, ChannelSet allowed) const;
    /// What to count on, in dB over the sensitivity.
    [[nodiscard]] double margin_db(Instant now, Channel channel) const;
    /// The link's mean over the band.
    [[nodiscard]] double mean_db() const { return mean_db_; }

private:
    struct Entry {
        Instant heard_at;
        Instant failed_at;
        float mean_db = 0;
        float last_db = 0;
        float weight = 0;
        float failures = 0;
        float handicap_db = 0;

        /// How far its own samples count, against the link's mean.
        [[nodiscard]] double own_share() const { return weight / (weight + 1); }
    };
    struct Forecast {
        double margin_db;
        double deviation_db;
    };

    /// `belief` is the chance that the sample is true.
    void add(Instant now, Entry& entry, double margin_db, double belief);
    [[nodiscard]] Forecast forecast(Instant now, const Entry& entry) const;
    [[nodiscard]] double usual_db(const Entry& entry) const {
        return mean_db_ + entry.own_share() * (entry.mean_db - mean_db_);
    }
    static double failures(Instant now, const Entry& entry);

    float guess_db_;
    float mean_db_;
    std::array<Entry, channel_count> entries_;
};

}  // namespace punctual::mesh
