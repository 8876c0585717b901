#pragma once

#include <span>

#include "punctual/radio/radio.hpp"

// A link fades on each channel by itself. Where a sender has no other way, a fade of its receiver's one channel would
// lose all its messages for a second or so. But a fade comes on gradually, and both ends see the signal fall. So the
// receiver then listens on a second channel half the time, and the sender goes there when the first fails. Neither
// tells the other, and no clocks are needed.
namespace punctual::mesh {

/// Under this margin over the radio's sensitivity, a link may have faded by its next frame.
inline constexpr double safe_margin_db = 4.5;

/// Half the band away from `home`, which it is if there is no other.
Channel second_channel(std::span<const Channel> band, Channel home);

/// The receiver's half.
class SecondEar {
public:
    /// A frame of messages has come for this node.
    void on_messages(Instant now, Address sender, bool commands);
    /// A frame has come whose sender has no other way, and it was faint or on the second channel.
    void on_need(Instant now, Address sender);

    [[nodiscard]] bool listens_on_second(Instant now) const;
    [[nodiscard]] Instant next_change(Instant now) const;

private:
    Instant since_;
    Instant until_ = Instant::min();
    Instant counted_at_;
    double load_ = 0;
    Address last_sender_{};
    Address commander_{};  ///< Who last sent it a command.
    Instant commanded_at_ = Instant::min();
};

/// The sender's half, for one link.
class SecondVoice {
public:
    [[nodiscard]] bool uses_second(Instant now) const { return on_second_ && now < changed_at_ + longest_visit; }
    /// The link's last frame, which said that it was the only way, was acknowledged.
    void on_success(Instant now, bool on_second, bool faint);
    void on_failure(Instant now, bool on_second);

private:
    /// Then it tries the first again, so that the receiver can stop.
    static constexpr Duration longest_visit = 1s;

    void change(Instant now, bool to_second);

    Instant heard_until_ = Instant::min();  ///< The receiver is taken to listen on both until then.
    Instant changed_at_;
    Instant failing_since_;
    Instant second_failed_at_ = Instant::min();
    std::uint8_t failures_ = 0;
    bool on_second_ = false;
};

}  // namespace punctual::mesh
