#pragma once

#include "punctual/mesh/old/access/channel_record.hpp"
#include "punctual/mesh/old/access/cycle_clock.hpp"

namespace punctual::mesh::old {

/// The channels of one appointment, at the child's end. The parent listens on the first as the appointment begins, and
/// a little later on a spare, of which even and odd cycles have one each. So the child can leave a failing channel
/// without a word. It uses the spares to survey the band too, and makes the first of one that has proved better.
class Tuning {
public:
    /// How one frame goes.
    struct Aim {
        Channel channel = 0;
        Berth berth = Berth::first;
        bool surveys = false;  ///< Its failure says nothing of the appointment.
        std::optional<Retune> retune;
    };

    /// `home` is the parent's own channel, which both spares are at first.
    Tuning(Channel first, Channel home) : berths_{{{first}, {home}, {home}}} {}

    /// The channels that the parent can't use at this time.
    void set_taken(ChannelSet taken) { taken_ = taken; }
    /// The appointment has moved to another time.
    void forget_rivals() { rivalries_ = {}; }
    /// With `can_wait`, no message would be the worse for a failure. With `tight`, frames are short of room.
    Aim aim(Instant now, const ChannelRecord& record, bool odd, bool can_wait, bool tight = false);
    /// `margin_db` is that of the acknowledgement, if one came.
    void on_try(Instant now, const Aim& aim, std::optional<double> margin_db, ChannelRecord& record);
    /// Whether it has a use for a frame with no messages.
    [[nodiscard]] bool is_busy() const { return surveyed_.has_value(); }

private:
    /// A frame that was not acknowledged may have arrived, so the parent may have changed to `maybe`.
    struct Listening {
        Channel known = 0;
        Channel maybe = 0;
        float chance = 0;
    };
    /// What others do to one channel at this time of the cycle.
    struct Rivalry {
        Instant tried_at;
        float spoilt = 0;    ///< Failures that a weak signal does not explain.
        float expected = 0;  ///< As many as a channel with usual rivals would have had.
        std::uint8_t run = 0;
    };

    [[nodiscard]] double usual_loss(Instant now, const ChannelRecord& record, Channel channel) const;
    [[nodiscard]] double loss(Instant now, const ChannelRecord& record, Channel channel) const;
    [[nodiscard]] double spoiling(Instant now, const ChannelRecord& record, Channel channel, double margin_db) const;
    [[nodiscard]] std::pair<Channel, double> likeliest(Instant now, const ChannelRecord& record, Berth berth) const;
    [[nodiscard]] bool beats_first(Instant now, const ChannelRecord& record, Channel channel) const;
    std::optional<Retune> retune_spare(Instant now, const ChannelRecord& record, bool odd, bool can_wait);
    Listening& at(Berth berth) { return berths_.at(number(berth)); }
    [[nodiscard]] const Listening& at(Berth berth) const { return berths_.at(number(berth)); }

    std::array<Listening, 3> berths_;
    std::array<Rivalry, channel_count> rivalries_{};
    ChannelSet taken_;
    std::optional<Channel> surveyed_;  ///< The odd spare is, or is to be, this channel until it has been tried.
    Instant review_at_ = Instant::min();
    Instant could_wait_at_ = Instant::min();
};

}  // namespace punctual::mesh::old
