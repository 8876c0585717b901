#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "punctual/core/prefetch.hpp"
#include "punctual/mesh/link/blocks.hpp"
#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {

/// Which life of a node this is, and when it began.
struct Lifetime {
    std::uint32_t epoch = 0;
    Instant began;
    /// Of another node's: when it told its uptime, and by what share of the time since then the clocks may have parted.
    Instant told_at;
    double most_drift = 0;

    /// What its uptime has certainly reached. A hello that was held up only makes that less.
    [[nodiscard]] Duration least_uptime(Instant now) const {
        return std::max(now - began - scaled(now - told_at, most_drift) - stamp_unit, 0us);
    }
    [[nodiscard]] std::int64_t seconds(Instant now) const { return (now - began) / 1s; }
};

/// What a node's uptime reads at its start: a random whole number of seconds. So a life that has an earlier one's
/// epoch, because the flash has gone back, still has other nonces.
Duration first_uptime(std::uint64_t random_seed);

/// Authenticates frames and acknowledgements for one hop.
///
/// A frame's nonce holds its receiver's epoch, and the least that the receiver's uptime can be. So a recorded frame
/// is worthless two seconds later, or once the receiver restarts; before then, its sender's counter gives it away. Its
/// messages' times left count from that uptime, so a frame that is held up gains them nothing.
class FrameGuard {
public:
    struct Opened {
        Instant built_at;  ///< The sender's `now` when it sealed the frame, on this clock.
        /// How far off the sender's idea of this node's clock is, or how long the frame was held up.
        Duration clock_error{};
    };

    struct Sender {
        Address address{};
        std::uint32_t counter = 0;
        Instant heard_at;
    };

    /// The last frame that a neighbour is believed to have taken from this node.
    struct Taken {
        std::uint32_t counter = 0;
        Instant at = Instant::min();
    };

    /// Its uptime is zero at `began`.
    FrameGuard(Instant began, Address self, const DeviceKeys& keys, Blocks& blocks);

    /// Takes its epoch and frame counter from the first of its blocks.
    void begin_epoch();

    /// Carries on an earlier start's life. Without its senders, the frames that it took could be replayed.
    void resume(const Lifetime& lifetime, std::vector<Sender> recent_senders) {
        lifetime_ = lifetime;
        recent_senders_ = std::move(recent_senders);
    }
    [[nodiscard]] const std::vector<Sender>& recent_senders() const { return recent_senders_; }
    [[nodiscard]] Address self() const { return self_; }
    [[nodiscard]] const Lifetime& lifetime() const { return lifetime_; }
    [[gnu::always_inline]] void prefetch_tables() const { prefetch_bytes(std::as_bytes(std::span(recent_senders_))); }

    /// Whether that neighbour could tell the next frame's counter from its sequence number.
    [[nodiscard]] bool follows_closely(Instant now, Taken taken) const;
    /// Numbers and encodes `packet`, and has the radio seal it. A broadcast has no `receiver`, and must have a hello.
    void seal(Instant now, Packet& packet, const Lifetime* receiver, Transmission& transmission);
    /// Nothing for a frame that is malformed, forged or replayed. Grants are sealed for their sender's life.
    std::optional<Opened> open(Instant now, const Reception& reception, Packet& packet,
                               const std::function<const Lifetime*(Address)>& life_of = {});

    /// Whether a frame that could not be opened has the clock and number of a new one, as most damaged ones do.
    [[nodiscard]] bool looks_new(const Reception& reception, const Packet& packet) const;

    /// Good for the present second of uptime and the next.
    [[nodiscard]] AckBody make_ack(Instant now, const Ack& ack) const;
    /// Nothing if the acknowledgement is damaged or forged, or if its sender is frozen or has restarted.
    [[nodiscard]] std::optional<Ack> open_ack(Instant now, Address sender, const Lifetime& lifetime,
                                              const AckBody& body) const;

private:
    bool is_new(Instant now, Address sender, std::uint32_t counter);
    [[nodiscard]] Tag ack_tag(Address sender, std::uint32_t epoch, std::int64_t second, ByteView state) const;

    Address self_;
    Blocks& blocks_;
    Lifetime lifetime_;
    std::uint64_t counter_ = 0;
    CcmKey frame_key_;
    CmacKey ack_key_;
    std::vector<Sender> recent_senders_;
};

/// Whether frame counter `a` comes after `b`.
constexpr bool counter_after(std::uint32_t a, std::uint32_t b) { return static_cast<std::int32_t>(a - b) > 0; }
/// Likewise for epochs, which have 24 bits.
constexpr bool epoch_after(std::uint32_t a, std::uint32_t b) { return counter_after(a << 8, b << 8); }

}  // namespace punctual::mesh::old
