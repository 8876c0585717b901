#pragma once

#include <map>

#include "punctual/mesh/join/time_keeper.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual::mesh {

/// How gateways share one network time over the wire.
///
/// Each follows the peer that has had its epoch for longest, so there is no loop, the next one carries the same time on
/// when that one dies, and one that restarts never becomes the source of those that kept running. If none has the time,
/// the one with the lowest address draws a new epoch. When two epochs meet, the one with more gateways stays, or else
/// the older.
///
/// Before that draw, a majority that has restarted together calls the devices. They keep the last epoch's time for over
/// a minute.
class WireTime {
public:
    WireTime(JoinState& state, Caller& caller, JoiningListener& listener)
        : state_(state), caller_(caller), listener_(listener) {}

    void set_plant(const std::vector<Address>& gateways, std::size_t devices);
    void set_band(const ChannelList& band);
    void go_on_air(Instant now, const std::optional<PastEpoch>& past);
    /// A device has answered a call.
    void on_answer(Instant now, const HeardBeacon& heard);
    [[nodiscard]] bool has_asked_devices() const { return asks_until_ != never; }
    void on_link(Address gateway, bool up);
    void on_message(Instant now, Address gateway, ByteView bytes);
    Instant run(Instant now);
    /// As in `Joining`.
    void start_again(Instant now);

    [[nodiscard]] Buffer save() const;
    bool resume(Instant now, ByteView bytes);

    // The messages between gateways.

    struct Standing {
        Epoch epoch{};
        PlantSize size{};
        NetworkTime since;          ///< When the gateway took this epoch.
        std::uint32_t members = 1;  ///< It and its linked peers of this epoch.
        std::optional<Tuning> tuning;

        static auto fields(auto& self) {
            return std::tie(self.epoch, self.size, self.since, self.members, self.tuning);
        }
        bool operator==(const Standing&) const = default;
    };
    struct Status {
        std::optional<Standing> standing;
        NetworkTime time;

        static auto fields(auto& self) { return std::tie(self.standing, self.time); }
    };
    struct Ping {
        Instant sent_at;

        static auto fields(auto& self) { return std::tie(self.sent_at); }
    };
    struct Pong {
        Instant ping_sent_at;
        Epoch epoch{};
        NetworkTime time;

        static auto fields(auto& self) { return std::tie(self.ping_sent_at, self.epoch, self.time); }
    };
    struct End {
        Epoch epoch{};

        static auto fields(auto& self) { return std::tie(self.epoch); }
    };
    using Message = std::variant<Status, Ping, Pong, End>;

private:
    struct Peer {
        std::optional<Status> status;  ///< None until it is on the air.
        Instant status_at;
        std::optional<std::optional<Standing>> told;
        /// Set while it does not answer. A link does not show that its far end has lost power.
        std::optional<Instant> ping_again_at;
    };
    /// Exchanges with one peer. The quickest way there and the quickest way back are taken to be equally long.
    struct Batch {
        Address source{};
        Standing standing;
        ClockMapping guess;
        int pings = 0;
        int pongs = 0;
        Duration most_lead = Duration::max();  ///< Of the source's time over the guess.
        Duration least_lead = Duration::min();
        Instant last_pong_at;
    };

    [[nodiscard]] std::optional<Standing> standing() const;
    [[nodiscard]] std::optional<Address> choose_source(Instant now) const;
    void send(Address gateway, const Message& message);
    void tell_status(Instant now);
    Instant run_draw(Instant now);
    Instant run_batch(Instant now);
    void start_time(Instant now, Epoch epoch, PlantSize size, const std::optional<Tuning>& tuning,
                    const ClockServo& servo);
    /// Takes the latest tuning of any peer, and names a start for the channels that are wanted.
    void retune(Instant now);
    void end_epoch(Instant now, Epoch epoch);
    void end_batch(Instant now, const Batch& batch);

    JoinState& state_;
    Caller& caller_;
    JoiningListener& listener_;
    std::vector<Address> listed_;
    PlantSize size_{};
    std::optional<Tuning> wanted_;  ///< As a new epoch would begin with it.
    Instant on_air_since_ = never;
    std::optional<PastEpoch> past_;  ///< Until it has any time.
    Instant asks_until_ = never;     ///< Set when it begins to call the devices.
    std::map<Address, Peer> peers_;
    NetworkTime since_;
    std::optional<Epoch> ended_;
    std::optional<ClockServo> servo_;
    std::optional<Batch> batch_;
    Instant next_ping_at_ = Instant::min();
    Duration usual_round_trip_ = 1s;
};

}  // namespace punctual::mesh
