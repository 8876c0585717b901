#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/frame/upkeep.hpp"

namespace punctual::mesh::old {

/// When to send a beacon, and on which channel. Each node listens on a channel of its own, so telling all neighbours
/// takes a sweep: one beacon on every channel. Sweeps are frequent after a change, then rare, as in Trickle (RFC 6206).
class Beacons {
public:
    struct Beacon {
        Channel channel = 0;
        bool only_time = false;
    };

    Beacons(ChannelSet channels, Random& random) : channels_(channels), random_(random) {}

    /// Sweeps soon, and then at growing intervals.
    void announce(Instant now);
    /// Sweeps at once and quickly, and then solicits at growing intervals.
    void announce_loss(Instant now);
    /// Calls off that quick sweep unless it has begun, because enough others have told the same news.
    void leave_to_others(Instant now);
    /// Starts to solicit, with no hurry.
    void search(Instant now);
    /// Adds one quick sweep, which goes before messages.
    void alert(Instant now);
    /// Adds one sweep.
    void sweep_once(Instant now);
    /// Adds one sweep that solicits.
    void solicit_once(Instant now);
    /// Brings the next sweep forward.
    void repeat(Instant now);
    /// Delays the next sweep if it is a routine one, but not for ever.
    void put_off(Duration time);
    /// Sends one beacon to a node that solicited on this channel.
    void answer(Instant now, Channel channel);
    /// Sends one that tells only the time, unless a whole one is due on that channel anyway.
    void tell_time(Instant now, Channel channel);

    [[nodiscard]] Instant due() const;
    /// Whether the next beacon goes before messages.
    [[nodiscard]] bool urgent() const { return urgent_; }
    [[nodiscard]] bool solicits() const { return (searching_ || asking_) && !urgent_; }
    /// The one that is due.
    Beacon take(Instant now);

private:
    void add(Instant now, Channel channel);

    ChannelSet channels_;
    Random& random_;
    ChannelSet pending_;
    ChannelSet only_time_;  ///< Of those.
    std::size_t cursor_ = 0;
    Instant next_beacon_ = never;
    Instant next_sweep_ = never;
    Instant swept_at_ = Instant::min();
    Instant paid_until_ = Instant::min();  ///< When the ration allows the next beacon.
    Duration gap_{};
    bool urgent_ = false;
    bool searching_ = false;
    bool asking_ = false;  ///< Until the beacons that are pending have gone.
};

}  // namespace punctual::mesh::old
