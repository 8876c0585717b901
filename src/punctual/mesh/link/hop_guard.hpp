#pragma once

#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/frame/data_frame.hpp"
#include "punctual/mesh/frame/occasions.hpp"
#include "punctual/mesh/frame/poll.hpp"
#include "punctual/mesh/frame/sizes.hpp"
#include "punctual/mesh/plan/plan_runner.hpp"

namespace punctual::mesh {

using AckNews = Bytes<max_ack_body_bytes - (long_ack_bytes - ack_news_bytes)>;

/// Authenticates data frames and acknowledgements for one hop, and carries each message's deadline across it.
///
/// Each node has a **life clock**: its own crystal, from a random value at each start. A sender keeps the least that
/// its receiver's life clock can read, from that one's last statement of it, and gives each deadline on that clock.
/// Holding up a statement only lowers the bound, and holding up a frame does not move its deadlines. So neither a
/// delay nor a wrong network time can make a late message look early.
///
/// The tag covers the whole life clock, so a recorded frame is worthless half a second later or after a restart.
/// Tags are AES-CMAC, which needs no nonce.
class HopGuard {
public:
    /// What a life clock reads at the host's instant 0.
    using Origin = Duration;
    static Origin draw_origin(std::uint64_t random_seed);

    struct Opened {
        /// How many frames before this one its sender took for acknowledged, though this node never accepted them.
        /// They were damaged after their checksum, or the acknowledgement was another's.
        int lost_before = 0;
        std::uint8_t number = 0;  ///< Of this frame.
        bool is_repeat = false;   ///< Its sender has missed the acknowledgement of the last.
        /// What its messages have lost of their time, at most, because the sender's bound lags behind this clock.
        Duration lag{};
    };

    HopGuard(Address self, Origin origin, double clock_ppm);

    /// Tags are made with the first, and accepted under either. Until this is called, none is made or accepted.
    void use_keys(const Key& sending, const std::optional<Key>& other);
    void forget_keys();
    [[nodiscard]] bool has_key() const { return !keys_.empty(); }
    [[nodiscard]] const KeyMarks& key_marks() const { return key_marks_; }
    /// The neighbours that this node sends to. What is known of any other is forgotten.
    void set_receivers(std::span<const Address> receivers);

    /// `first_bit` is the earliest that the statement's frame can go on the air. The tag covers `context` too.
    [[nodiscard]] ClockStatement state_clock(ByteView context, Instant first_bit) const;
    /// `first_bit` is the latest that its frame can have begun. False if the tag is wrong. Any statement is safe to
    /// take, but an old one breaks the link until the next, so the caller ties `context` to the present.
    bool take_clock(Address sender, ByteView context, ByteView statement, Instant first_bit);
    /// For a neighbour that seems to have restarted.
    void forget_clock(Address neighbour);
    /// The most that drift can have cost a message to this neighbour since its last statement. Nothing if there was
    /// none, or if it is so old that frames may be refused: only a frame that `only_asks_clock` can then be sealed.
    [[nodiscard]] std::optional<Duration> clock_doubt(Instant now, Address neighbour) const;

    /// Fills in all of the frame but its destination, which for a gateway is one of its radios.
    void seal(Instant now, Address neighbour, const DataFrame& data, Frame& frame);
    /// The frame that was last sealed for this neighbour has been acknowledged. Returns its number, if it had one.
    std::optional<std::uint8_t> on_acknowledged(Address neighbour);
    /// Nothing for a frame that is malformed, damaged, forged, old or another's.
    std::optional<Opened> open(const Reception& reception, DataFrame& data);

    /// For this node's poll of a child. `turn` counts the polls' ticks from network time 0, so a poll that is recorded
    /// is worthless a millisecond later.
    [[nodiscard]] Tag poll_tag(const Poll& poll, Address child, std::int64_t turn) const;
    /// Whether the poll is authentic, and for this node.
    [[nodiscard]] bool is_polled_by(const Poll& poll, Address gateway, std::int64_t turn) const;

    /// Good for at least `ack_life`, and for less than twice that.
    [[nodiscard]] AckBody seal_ack(Instant now, const AckNews& news) const;
    /// Nothing if it is damaged or forged, or if its sender is frozen or has restarted.
    [[nodiscard]] std::optional<AckNews> open_ack(Instant now, Address neighbour, const AckBody& body) const;
    static constexpr Duration ack_life = 1s;

    /// What a later start on the same clock needs, to go on without its neighbours noticing. Life clocks are in
    /// microseconds, being larger than any duration that the codec takes.
    struct Saved {
        struct Clock {
            Address address{};
            std::int64_t stated = 0;
            Instant heard_at;

            static auto fields(auto& self) { return std::tie(self.address, self.stated, self.heard_at); }
        };

        std::int64_t origin = 0;
        std::vector<Clock> clocks;

        static auto fields(auto& self) { return std::tie(self.origin, self.clocks); }
    };
    [[nodiscard]] Saved save() const;
    void resume(const Saved& saved);

    void list_hot_memory(HotMemory& hot) const { hot.add_items(receivers_, senders_); }

private:
    struct Receiver {
        Address address{};
        std::optional<Duration> stated;  ///< Its life clock had come this far at `heard_at`.
        Instant heard_at;
        std::uint8_t number = 0;  ///< Of the next frame. It rises with each acknowledgement.
        bool first = true;
        bool numbered = false;  ///< Whether the last frame counts. One that only asks for the clock does not.
    };
    struct Sender {
        Address address{};
        std::uint8_t number = 0;  ///< Of the last frame that was accepted.
        Instant accepted_at;
    };

    [[nodiscard]] Duration life_clock(Instant instant) const { return origin_ + instant.time_since_epoch(); }
    [[nodiscard]] const Receiver* find(Address neighbour) const;
    Receiver* find(Address neighbour);
    [[nodiscard]] Duration drift_since(const Receiver& receiver, Instant now) const;
    [[nodiscard]] Duration least_clock(const Receiver& receiver, Instant now) const;
    [[nodiscard]] bool has_tag(ByteView covered, ByteView tag) const;
    /// What the frame's number shows, or nothing if it is a replay.
    std::optional<Opened> follow(const Reception& reception, bool first);

    Address self_;
    Origin origin_;
    double most_drift_;
    Few<CmacKey, 2> keys_;
    KeyMarks key_marks_;
    std::vector<Receiver> receivers_;  ///< In the order of `address`.
    std::vector<Sender> senders_;      ///< Likewise. Only holders of the key get a place.
};

}  // namespace punctual::mesh
