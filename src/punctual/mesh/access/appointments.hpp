#pragma once

#include "punctual/mesh/access/calendar.hpp"
#include "punctual/mesh/access/channel_record.hpp"

namespace punctual::mesh {

/// The appointments that a node has with one parent: when and on what channel it sends, and what it should ask for.
class Appointments {
public:
    static constexpr std::size_t most = 4;

    /// One of them, in one cycle.
    struct Turn {
        std::uint8_t start = 0;
        std::int64_t position = 0;
        Channel channel = 0;
        std::size_t body_bytes = 0;
    };

    /// `home` is this node's own channel.
    Appointments(Instant now, const Neighbour& parent, Channel home, ChannelSet band, Random& random);

    /// The first from this position on. With `only_owed`, of those that must be kept even with no message to send.
    [[nodiscard]] std::optional<Turn> next(std::int64_t position, bool only_owed = false) const;
    /// Adds what concerns this appointment. `backlog` if every bit of it is needed.
    void fill(Instant now, const Turn& turn, bool backlog, Upkeep& upkeep);
    /// `margin_db` is that of the acknowledgement, if one came.
    void on_try(Instant now, const Turn& turn, const Upkeep& sent, std::optional<double> margin_db);
    /// The parent's word on an appointment. `request` is what it answers, if anything.
    void on_answer(Instant now, const Answer& answer, const std::optional<Request>& request, std::int64_t position);

    /// What to ask for so as to carry `bits` a cycle, less the free ticks. `whole` rules out growing one that it has.
    [[nodiscard]] std::optional<Request> wish(Instant now, std::size_t bits, bool whole) const;
    /// One that leaves its messages waiting at the parent.
    [[nodiscard]] std::optional<Request> wish_to_move(Instant now) const;
    /// Gives back what is not needed for `bits` a cycle.
    void trim(std::size_t bits);
    void clear() { held_.clear(); }

    [[nodiscard]] bool empty() const { return held_.empty(); }
    [[nodiscard]] Ticks ticks() const;
    [[nodiscard]] std::size_t capacity_bits() const;
    [[nodiscard]] std::size_t largest_bits() const;
    /// The mean ticks for which what it sends waits at the parent.
    [[nodiscard]] double wait() const;
    [[nodiscard]] std::size_t size() const { return held_.size(); }
    /// The fewest tries in a row that any has lost.
    [[nodiscard]] int failures() const;
    /// The share of tries that fail.
    [[nodiscard]] double failure_rate() const { return failure_rate_; }
    [[nodiscard]] double band_margin_db() const { return record_.mean_db(); }
    [[nodiscard]] double margin_db(Instant now, Channel channel) const { return record_.margin_db(now, channel); }

    /// The bits of messages that an appointment of this length holds.
    static std::size_t bits_in(int length);

private:
    struct Held {
        Stretch stretch;
        std::array<Channel, 2> channels{};
        std::array<ChannelSet, 2> taken;
        bool answered_odd = false;
        std::uint8_t wanted_length = 0;
        std::optional<Retune> retune;  ///< The parent may or may not have had it.
        bool retuned_last = false;     ///< While that is so, the two channels are tried in turn.
        std::uint8_t wait = 0;
        bool long_ack = false;  ///< The next acknowledgement may have state.
        int failures = 0;
        std::int64_t last = 0;  ///< The position of its last turn, and of the last that is owed no frame.
        std::int64_t owed = 0;
        std::int64_t answered = 0;
        std::int64_t told = 0;  ///< When it last asked for any state.
    };

    Held* find(std::uint8_t start);
    void plan_retune(Instant now, Held& held);

    Channel home_;
    ChannelSet band_;
    bool last_hop_;  ///< A gateway has no use for part of an appointment.
    ChannelRecord record_;
    Few<Held, most + 1> held_;
    double failure_rate_ = 0;
};

}  // namespace punctual::mesh
