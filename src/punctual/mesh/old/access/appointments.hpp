#pragma once

#include "punctual/mesh/old/access/calendar.hpp"
#include "punctual/mesh/old/access/tuning.hpp"
#include "punctual/mesh/old/access/usual_length.hpp"

namespace punctual::mesh::old {

/// The appointments that a node has with one parent: when and on what channel it sends, and what it should ask for.
class Appointments {
public:
    static constexpr std::size_t most = 4;

    /// One of them, in one cycle.
    struct Turn {
        std::uint8_t start = 0;
        std::int64_t position = 0;
        std::uint8_t length = 0;
        // These are known once it has been aimed.
        Tuning::Aim aim;
        std::size_t body_bytes = 0;

        /// The position at which its frame begins.
        [[nodiscard]] double begins() const {
            return static_cast<double>(position) + (aim.berth == Berth::first ? 0 : spare_delay_ticks);
        }
    };

    /// `home` is this node's own channel.
    Appointments(Instant now, const Neighbour& parent, Channel home, ChannelSet band, Random& random);

    /// The first from this position on, but for any that overlap the node's `receives` as yet. With `only_owed`, of
    /// those that must be kept even with no message to send.
    [[nodiscard]] std::optional<Turn> next(std::int64_t position, Ticks receives, bool only_owed = false) const;
    /// Chooses its channel. With `can_wait`, no message would be the worse for a failure. With `tight`, the
    /// parent has no more time to give.
    void aim(Instant now, Turn& turn, bool can_wait, bool tight = false);
    /// Adds what concerns this appointment. `backlog` if every bit of it is needed.
    void fill(Instant now, const Turn& turn, bool backlog, Upkeep& upkeep);
    /// `margin_db` is that of the acknowledgement, if one came.
    void on_try(Instant now, const Turn& turn, const Upkeep& sent, std::optional<double> margin_db);
    /// The try in this turn was over at that position.
    void on_end(const Turn& turn, double position);
    /// The parent wants the one that begins at `from` to be `to`, or with a length of 0, wants it back.
    void on_order(std::uint8_t from, Stretch to);
    /// Moves this one, if it is to move and `receives` no longer stand in its way.
    void follow_order(std::uint8_t from, Ticks receives);
    /// A frame by contention has reached the parent.
    void on_contact(Instant now, Channel channel, double margin_db);
    /// The parent's word on an appointment. `request` is what it answers, if anything.
    void on_answer(Instant now, const Answer& answer, const std::optional<Request>& request, std::int64_t position);

    /// What to ask for so as to carry `bits` a cycle, less the free ticks.
    [[nodiscard]] std::optional<Request> wish(Instant now, std::size_t bits) const;
    /// Gives back what is not needed for `bits` a cycle.
    void trim(std::size_t bits);
    void clear() { held_.clear(); }

    [[nodiscard]] bool empty() const { return held_.empty(); }
    [[nodiscard]] Ticks ticks() const;
    /// The part of those that frames usually fill.
    [[nodiscard]] Ticks usual_ticks() const;
    /// The first ticks of those that are to last, where they are to be.
    [[nodiscard]] Ticks departures() const;
    /// Of those that are to last. With `proven`, only of those in which a frame has arrived.
    [[nodiscard]] std::size_t capacity_bits(bool proven = false) const;
    [[nodiscard]] std::size_t largest_bits() const;
    /// How many messages of this size they carry in a cycle, for all their failures.
    [[nodiscard]] double carried(double message_bits) const;
    /// The mean ticks for which what it sends waits at the parent.
    [[nodiscard]] double wait() const;
    [[nodiscard]] std::size_t size() const { return held_.size(); }
    /// The fewest tries in a row that any has lost.
    [[nodiscard]] int failures() const;
    /// Whether the parent may have dropped them all.
    [[nodiscard]] bool are_in_doubt() const;
    /// The share of tries that fail.
    [[nodiscard]] double failure_rate() const { return failure_rate_; }
    [[nodiscard]] double band_margin_db() const { return record_.worth_db(); }
    [[nodiscard]] double margin_db(Instant now, Channel channel) const {
        return record_.forecast(now, channel).margin_db;
    }

    /// The bits of messages that an appointment of this length holds.
    static std::size_t bits_in(int length);

private:
    struct Held {
        Stretch stretch;
        Tuning tuning;
        std::optional<Stretch> moves_to;
        UsualLength usual;
        bool ends = false;
        bool proven = false;
        std::uint8_t wait = 0;
        bool long_ack = false;  ///< The next acknowledgement may have state.
        int failures = 0;
        std::int64_t last = 0;  ///< The position of its last turn, and of the last that is owed no frame.
        std::int64_t owed = 0;
        std::int64_t answered = 0;
        std::int64_t told = 0;  ///< When it last asked for any state.
    };

    Held* find(std::uint8_t start);

    Channel home_;
    bool surveyed_;
    ChannelRecord record_;
    Few<Held, most + 1> held_;
    double failure_rate_ = 0;
    double usual_rate_ = 0;           ///< That, as it was at the last success.
    std::optional<Channel> contact_;  ///< Where contention last reached the parent.
};

}  // namespace punctual::mesh::old
