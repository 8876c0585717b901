#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

/// The mean margin of the link to a neighbour over all channels, as far as it is known.
double band_margin_db_of(const Neighbour& neighbour);

/// Falls from 1 like exp(-elapsed / memory).
double kept_after(Duration elapsed, Duration memory);

/// How strong one link is on each channel. Multipath and fading differ between channels by about 4 dB, so the best two
/// of sixteen are about 6 dB over the link's mean.
class ChannelRecord {
public:
    struct Forecast {
        double margin_db;  ///< Over the sensitivity.
        double deviation_db;

        /// The chance that the signal is too weak.
        [[nodiscard]] double outage() const;
    };

    /// `margin_db` is the link's mean over the band. Others contend on the `crowded` channels.
    ChannelRecord(double margin_db, ChannelSet band, ChannelSet crowded, Random& random);

    void on_success(Instant now, Channel channel, double margin_db);
    /// `belief` is the chance that a weak signal was the cause.
    void on_failure(Instant now, Channel channel, double belief);

    [[nodiscard]] ChannelSet band() const { return band_; }
    [[nodiscard]] Forecast forecast(Instant now, Channel channel) const;
    /// The share of frames that others spoil, on a channel of which nothing else is known.
    [[nodiscard]] double usual_spoiling(Channel channel, double margin_db) const;
    /// For a new appointment. Nothing if `allowed` is empty.
    [[nodiscard]] std::optional<Channel> best(Instant now, ChannelSet allowed) const;
    /// One that may turn out to be among the link's best three, if it has need of better.
    [[nodiscard]] std::optional<Channel> worth_surveying(Instant now, ChannelSet allowed) const;
    /// The mean over the band of a usual link whose best channels are as good as this one's.
    [[nodiscard]] double worth_db() const;

private:
    struct Entry {
        Instant heard_at = Instant::min();
        float mean_db = 0;
        float last_db = 0;
        float weight = 0;
        float crowding = 0;

        /// How far its own samples count, against the link's mean.
        [[nodiscard]] double own_share() const { return weight / (weight + 1); }
    };

    /// `belief` is the chance that the sample is true.
    void add(Instant now, Channel channel, double margin_db, double belief);
    [[nodiscard]] double usual_db(const Entry& entry) const {
        return mean_db_ + entry.own_share() * (entry.mean_db - mean_db_);
    }
    /// The three highest of the usual margins, with each channel given this benefit of the doubt.
    [[nodiscard]] std::array<double, 3> best_three(double hope_db) const;

    ChannelSet band_;
    float guess_db_;
    float mean_db_;
    std::array<Entry, channel_count> entries_;
};

}  // namespace punctual::mesh::old
