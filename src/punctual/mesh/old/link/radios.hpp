#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/old/access/calendar.hpp"
#include "punctual/mesh/old/link/backoff.hpp"
#include "punctual/mesh/old/link/calls.hpp"
#include "punctual/mesh/old/link/contention.hpp"
#include "punctual/mesh/old/link/neighbours.hpp"

namespace punctual::mesh::old {

/// How one try ended.
struct Try {
    enum class Load : std::uint8_t { readings, commands, offers, grants, request, other };

    std::uint8_t radio = 0;
    Load load = Load::other;
    Neighbour* to = nullptr;  ///< None for a beacon, or if the table has lost it meanwhile.
    Channel channel = 0;
    bool went = false;  ///< Whether the frame was on the air at all.
    bool arrived = false;
    std::optional<FlowId> valve;  ///< The flow of its first command.
    bool on_second = false;       ///< It was on the neighbour's second channel.
    bool at_risk = false;         ///< It arrived by the only way there is, and with no safe margin.
    bool in_turns = false;        ///< The neighbour was changing between its two channels.
    bool ack_damaged = false;
    /// Its stamp overflowed, so the neighbour's host refuses what its radio acknowledged.
    bool refused = false;
    std::optional<Advert> advert;  ///< What the acknowledgement said, if it was not a bare one.
    std::optional<Answer> answer;
    std::optional<Objection> objection;  ///< Only if it is meant for this node.
    std::optional<Grant> grant;          ///< Likewise.
    bool appointed = false;
    bool too_late = false;  ///< The radio had its order too late for the appointment.
    std::uint16_t ticket = 0;
    Instant started_at;
    double margin_db = 0;  ///< Of the acknowledgement.
    float rssi_dbm = 0;
    Duration took{};
    Duration took_with_waits{};  ///< Counting the busy channels met since the last frame went.
    Duration rest{};             ///< How long readings should wait now.
};

/// A node's radios: one for a device, several for a gateway. Each has one sealed frame under way at most.
class Radios {
public:
    /// A frame's appointment.
    struct Appointed {
        Instant at;
        Channel channel = 0;
        double margin_db = 0;  ///< What the link is expected to have there.
    };
    /// When, and with which radio, a frame could contend.
    struct Chance {
        std::uint8_t radio = 0;
        Calendar::Opening opening;
    };

    Radios(const std::vector<Radio*>& radios, const Hardware& hardware, const Key& frame_key, FrameGuard& guard,
           Random& random);

    [[nodiscard]] bool any_idle() const { return idle_ > 0; }
    [[nodiscard]] bool all_idle() const { return idle_ == transmitters_.size(); }
    /// In a crowd, no frame should start before this.
    [[nodiscard]] Instant paused_until(Direction direction) const {
        return backoffs_.at(number(direction)).paused_until();
    }
    /// Whether tries often find their channel busy. Any that can be done without would then cost others theirs.
    [[nodiscard]] bool in_crowd() const { return backoffs_.at(number(Direction::up)).busy_share() > crowd_share; }
    /// The radio to send with on this channel, unless all are busy or one is using it already.
    [[nodiscard]] std::optional<std::uint8_t> free_for(Channel channel) const;
    /// The earliest for a frame of this size. `hurried` is for commands, which go at the very start of an opening.
    [[nodiscard]] std::optional<Chance> chance_for(Instant now, Channel channel, const Neighbour* to,
                                                   std::size_t body_bytes, bool hurried = false,
                                                   Waived waived = Waived::none) const;
    /// Whether the next frame to this neighbour may have a short counter.
    [[nodiscard]] bool knows_counter(Instant now, const Neighbour& neighbour) const {
        return guard_.follows_closely(now, neighbour.taken);
    }

    /// The neighbour's own channel, or its second while that is the better, or the one on which it listens out.
    [[nodiscard]] Channel channel_to(Instant now, const Neighbour& to, bool only_way) const;
    [[nodiscard]] Channel second_channel_of(const Neighbour& to) const { return second_channel(band_, to.channel); }
    /// To all on the channel, if there is no `to`.
    void transmit(Instant now, std::uint8_t radio, Channel channel, const Neighbour* to, Packet& packet,
                  const std::optional<Appointed>& appointed = {});
    Try on_done(Instant now, std::size_t radio, const TransmitResult& result, Neighbours& neighbours);
    /// Calls back a device's frame if it is not on the air yet, unless it has commands.
    void make_way_for_command();

    /// Calls back a device's frame if it is not on the air yet, unless it has an appointment.
    void call_back();
    /// Until then, whether or not a visitor has asked for it.
    void listen_out(Instant until) { call_ear_.listen_out(until); }

    /// Has the first radios listen on these channels.
    void listen(const std::vector<Channel>& channels);
    void load_ack(std::size_t radio, const AckBody& ack);
    [[nodiscard]] std::size_t count() const { return transmitters_.size(); }
    Calendar& calendar() { return calendar_; }
    Radio& radio(std::size_t index) { return *transmitters_[index].radio; }
    /// For a device, which has received this authentic frame.
    void on_frame(Instant now, const Reception& reception, const Packet& packet);
    /// For a device. Turns to the channel that it should be listening on, and returns when that next changes.
    /// A vigil says whether it is `on_second`, and comes before all other reasons.
    Instant tune(Instant now, std::optional<bool> on_second = {});
    /// For a device. True if the noise is loud enough to matter.
    bool set_noise(double dbm) { return transmitters_.front().contention.set_noise(dbm); }
    void measure_energy(Channel channel) { transmitters_.front().radio->measure_energy(channel); }

    [[gnu::always_inline]] void prefetch_tables() const { prefetch_object(transmitters_.front()); }

private:
    static constexpr double crowd_share = 0.1;

    struct Transmitter {
        Radio* radio = nullptr;
        Contention contention;
        std::optional<Channel> listens;
        bool busy = false;
        Try::Load load = Try::Load::other;
        Address to = broadcast;
        Channel channel = 0;
        Channel home = 0;  ///< The receiver's own channel.
        bool only_way = false;
        bool appointed = false;
        bool bounded = false;
        std::optional<FlowId> valve;
        std::size_t messages = 0;
        std::uint32_t counter = 0;
        std::uint16_t ticket = 0;
        Instant built_at;
        Instant since;      ///< When the radio was given the frame.
        Duration waited{};  ///< Spent on busy channels since the last frame went on the air.
    };

    /// Whether this node is in no backbone.
    [[nodiscard]] bool contends() const { return calendar_.clock().name() == 0; }
    void on_only_way(Instant now, Try& ended) const;
    Duration back_off(Instant now, const Try& ended, std::size_t messages);

    FrameGuard& guard_;
    Random& random_;
    std::vector<Transmitter> transmitters_;
    std::array<Backoff, 2> backoffs_;  ///< By direction. Chores count as going up.
    std::vector<Channel> band_;
    double sensitivity_dbm_;
    SecondEar ear_;
    FadingRate commands_{2s};
    CallEar call_ear_;
    Calendar calendar_;
    double jitter_ = 0;  ///< How far into an opening the next frame goes. Others may wait for the same one.
    Channel tuned_ = 0;  ///< Where a device is listening just now.
    std::size_t idle_;
    std::size_t last_used_ = 0;
};

}  // namespace punctual::mesh::old
