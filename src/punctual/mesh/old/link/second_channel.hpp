#pragma once

#include <span>

#include "punctual/radio/radio.hpp"

// A link fades on each channel by itself. Where a sender has no other way, a fade of its receiver's one channel would
// lose all its messages for a second or so. But a fade comes on gradually, and both ends see the signal fall. So both
// then change between that channel and a second one, in step from their last frame. Neither tells the other.
namespace punctual::mesh::old {

/// Under this margin over the radio's sensitivity, a link may have faded by its next frame.
inline constexpr double safe_margin_db = 4.5;

/// Half the band away from `home`, which it is if there is no other.
Channel second_channel(std::span<const Channel> band, Channel home);

/// The turns that a receiver takes. Each end of the link works them out from the frames that cross it.
class Turns {
public:
    void on_frame(Instant now, bool on_second, double margin_db);
    /// A frame has crossed on this other channel, which is the second for as long as more do.
    void on_away(Instant now, Channel channel);
    void stop() { until_ = Instant::min(); }

    [[nodiscard]] Channel second(Instant now, std::span<const Channel> band, Channel home) const;
    [[nodiscard]] bool on_second(Instant now) const;
    [[nodiscard]] Instant next_change(Instant now) const;

private:
    Instant away_at_ = Instant::min();
    Instant since_;  ///< The start of a turn on the first channel.
    Instant until_ = Instant::min();
    Channel away_ = 0;
};

/// The receiver's half.
class SecondEar {
public:
    /// A frame of messages has come for this node.
    void on_messages(Instant now, Address sender);
    /// A frame has come whose sender has no other way.
    void on_only_way(Instant now, Address sender, bool on_second, double margin_db);
    void stop() { turns_.stop(); }

    Turns& turns() { return turns_; }
    [[nodiscard]] const Turns& turns() const { return turns_; }

private:
    Turns turns_;
    Address leader_{};                       ///< Whose frames set the turns.
    Instant shared_until_ = Instant::min();  ///< Another needs them too.
    Instant counted_at_;
    double load_ = 0;
    Address last_sender_{};
};

/// The sender's half, for one link. It is told of the frames that said that they had no other way.
class SecondVoice {
public:
    void on_success(Instant now, bool on_second, double margin_db);
    void on_failure(bool on_second);

    [[nodiscard]] bool takes_turns(Instant now) const {
        return now >= declined_until_ && turns_.next_change(now) != never;
    }
    Turns& turns() { return turns_; }
    [[nodiscard]] const Turns& turns() const { return turns_; }
    /// Whether the channels that it expects the receiver on have just failed.
    [[nodiscard]] bool is_lost(Instant now) const;
    /// For a frame that is handed to the radio now.
    [[nodiscard]] bool uses_second(Instant now) const;

private:
    Instant faint_until_ = Instant::min();  ///< The receiver measures a little differently, and may be taking turns.
    Instant declined_until_ = Instant::min();
    [[no_unique_address]] Turns turns_;  ///< The counts fit into its padding.
    std::uint8_t failures_ = 0;
    std::uint8_t second_failures_ = 0;  ///< Since the last success there.
};

}  // namespace punctual::mesh::old
