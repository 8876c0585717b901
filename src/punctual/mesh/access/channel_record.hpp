#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/frame/upkeep.hpp"

namespace punctual::mesh {

/// How one link has done on each channel. Multipath and fading differ between channels by about 4 dB, so the best two of
/// sixteen are about 6 dB over the link's mean, and a hidden rival spoils one channel only.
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

private:
    struct Entry {
        Instant heard_at;
        Instant failed_at;
        float mean_db = 0;
        float last_db = 0;
        float weight = 0;
        float failures = 0;
        float handicap_db = 0;
    };

    std::array<Entry, channel_count> entries_;
};

}  // namespace punctual::mesh
