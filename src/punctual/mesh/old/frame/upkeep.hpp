#pragma once

#include <bitset>
#include <optional>

#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/frame/log_code.hpp"

// What a child and its parent say to each other about the backbone. The child's part rides on its frames, and the
// parent's on acknowledgements. docs/backbone.md has the exchanges.
namespace punctual::mesh::old {

inline constexpr Channel first_channel = 11;
inline constexpr std::size_t channel_count = 16;
inline constexpr std::size_t channel_bits = 4;
/// Bit 0 is `first_channel`.
using ChannelSet = std::bitset<channel_count>;

/// A cycle has 64 ticks, and a tick is the air time of 16 bytes. Bit 0 of a set of them is the cycle's first.
using Ticks = std::uint64_t;
inline constexpr int ticks_per_cycle = 64;
inline constexpr std::size_t tick_bits = 6;
inline constexpr std::size_t length_bits = 4;
/// A place in a pair of cycles, in 64ths of a tick.
using Phase = std::uint16_t;
inline constexpr std::size_t phase_bits = 13;
inline constexpr std::size_t ticket_bits = 12;

/// Nodes keep the cycle of a gateway, and this names it. Zero is none.
using CycleName = std::uint8_t;

/// A run of ticks in every cycle.
struct Stretch {
    std::uint8_t start = 0;
    std::uint8_t length = 0;

    bool operator==(const Stretch&) const = default;
};

/// In usual readings a cycle.
struct Demand {
    float planned = 0;   ///< What is sent now, and the planned share of the rest.
    float headroom = 0;  ///< What could be sent on top of what is.

    bool operator==(const Demand&) const = default;
};
using DemandCode = LogCode<8, 16, 32>;
/// In ticks of air that one more reading costs.
using PriceCode = LogCode<8, 26>;

/// A child's wish for an appointment.
struct Request {
    Ticks free = 0;  ///< When the child could send.
    Channel channel = first_channel;

    bool operator==(const Request&) const = default;
};

/// A parent listens on an appointment's first channel, and a little later on the spare for that cycle.
enum class Berth : std::uint8_t { first, even_spare, odd_spare };

struct Retune {
    Berth berth = Berth::first;
    Channel channel = first_channel;

    bool operator==(const Retune&) const = default;
};

/// A probe of a weak link.
struct Visit {
    Channel next = first_channel;  ///< Where the receiver is to wait for another.
    bool depends = false;          ///< The sender has no way out like it, so the receiver is to listen out.

    bool operator==(const Visit&) const = default;
};

struct Upkeep {
    /// What a later acknowledgement should carry.
    enum class Ask : std::uint8_t { nothing, prospect, answer };

    Ask ask = Ask::nothing;
    std::optional<Demand> demand;  ///< Names the receiver as the sender's parent, or with nothing planned, takes leave.
    std::optional<Request> request;
    std::optional<Visit> visit;
    // These are about the appointment that the frame keeps.
    std::optional<Retune> retune;
    bool ends = false;

    bool operator==(const Upkeep&) const = default;
};

/// What a node tells anyone of its place in the backbone.
struct Prospect {
    CycleName cycle = 0;
    std::uint8_t departures = 0;  ///< Its appointments in a cycle, up to 3.
    Ticks busy = 0;               ///< On the air, in pairs of ticks.
    float heavy_price = 0;
    float utilisation = 0;
    float reserve = 0;       ///< The share of headroom to plan for.
    float deviation_ms = 0;  ///< Of its delay, which counts from when a message first could leave.

    bool operator==(const Prospect&) const = default;
};

/// What a node tells one child, in answer to one of its frames.
struct Answer {
    std::uint16_t ticket = 0;  ///< Names that frame.
    CycleName cycle = 0;
    Phase phase = 0;        ///< Of that frame's first bit.
    Stretch appointment;    ///< Of length 0 for none.
    ChannelSet taken;       ///< The channels that it can't use.
    std::uint8_t wait = 0;  ///< The ticks for which its messages wait at the parent. On the air, in fours.

    bool operator==(const Answer&) const = default;
};

constexpr std::uint16_t ticket_of(Address sender, std::uint8_t sequence) {
    return static_cast<std::uint16_t>(low_bits(number(sender) * 257U + sequence * 67U, ticket_bits));
}

/// In place of an answer, a parent may order a child to move the appointment that begins at `from`, or with a stretch
/// of length 0 to give it back. Such an answer has no cycle.
constexpr Answer order_to_move(Address child, std::uint8_t from, Stretch to) {
    return {.ticket = ticket_of(child, from), .phase = static_cast<Phase>(1 + from), .appointment = to};
}

constexpr bool is_order(const Answer& answer, Address child, std::uint8_t from) {
    const Answer order = order_to_move(child, from, {});
    return answer.cycle == order.cycle && answer.ticket == order.ticket && answer.phase == order.phase;
}

void put_upkeep(auto& out, const Upkeep& upkeep) {
    out.put(number(upkeep.ask), 2);
    out.put_flag(upkeep.demand.has_value());
    if (upkeep.demand) {
        out.put(DemandCode::encode(upkeep.demand->planned), DemandCode::bits);
        out.put(DemandCode::encode(upkeep.demand->headroom), DemandCode::bits);
    }
    out.put_flag(upkeep.request.has_value());
    if (upkeep.request) {
        out.put(upkeep.request->free, ticks_per_cycle / 2);
        out.put(upkeep.request->free >> (ticks_per_cycle / 2), ticks_per_cycle / 2);
        out.put(upkeep.request->channel - first_channel, channel_bits);
    }
    out.put_flag(upkeep.visit.has_value());
    if (upkeep.visit) {
        out.put(upkeep.visit->next - first_channel, channel_bits);
        out.put_flag(upkeep.visit->depends);
    }
    out.put(upkeep.retune ? 1 + number(upkeep.retune->berth) : 0, 2);
    if (upkeep.retune) out.put(upkeep.retune->channel - first_channel, channel_bits);
    out.put_flag(upkeep.ends);
}

/// Nothing if it is malformed.
std::optional<Upkeep> take_upkeep(BitReader& in);

}  // namespace punctual::mesh::old
