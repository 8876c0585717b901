#pragma once

#include <array>
#include <optional>

#include "punctual/core/grant.hpp"
#include "punctual/mesh/frame/bits.hpp"
#include "punctual/mesh/old/frame/message_code.hpp"
#include "punctual/mesh/old/frame/upkeep.hpp"
#include "punctual/radio/seal.hpp"

// What a frame's body holds. docs/formats-radio.md has the layout.
namespace punctual::mesh::old {

/// The slow cost of a path, in quarters of a perfect hop. It falls along every hop of the graph.
using Rank = std::uint8_t;
inline constexpr Rank rank_per_hop = 4;
inline constexpr Rank no_rank = 0xff;

/// What a router says about a path. Its meaning is the router's own.
using RouterState = std::array<std::uint8_t, 3>;

/// One life of a gateway: its address plus one, and below that the low byte of its epoch. No two gateways share one.
using GatewayName = std::uint32_t;
inline constexpr std::size_t gateway_name_bytes = 3;

/// A moment in the life of a gateway. Zeros stand for no gateway and no moment.
struct Pulse {
    GatewayName gateway = 0;
    std::uint8_t tick = 0;  ///< Of its uptime.

    bool operator==(const Pulse&) const = default;
};

/// A node's way to the gateways, or to one valve.
struct Advert {
    Rank rank = no_rank;
    std::uint8_t hops = 0;
    RouterState state{};
    /// When its gateway last answered, or with no rank, since when it has not. Only hellos and acknowledgements have
    /// it.
    Pulse pulse;

    bool operator==(const Advert&) const = default;
};
inline constexpr std::size_t hops_bits = 6;
inline constexpr std::uint8_t max_hops = (1 << hops_bits) - 1;

inline bool is_same_gateway(GatewayName a, GatewayName b) { return a >> byte_bits == b >> byte_bits; }

/// Another gateway than its own that a node can reach, at what rank, and through which neighbour.
struct WayOut {
    GatewayName gateway = 0;
    Rank rank = no_rank;
    Address via = broadcast;
};

/// All that it takes to send to a node.
struct Hello {
    ChannelSet channels;       ///< Where it listens.
    ChannelSet root_channels;  ///< Where its gateway listens.
    std::uint32_t epoch = 0;   ///< Differs for each start; 24 bits.
    Duration uptime{};         ///< In whole milliseconds.
    Pulse suspicion;           ///< Since when a gateway has not answered the sender.
    Pulse gone;                ///< Since when a gateway is said to have answered nobody.
    WayOut way_out;            ///< Not in a frame that has offers.
};

/// "I can reach this flow's valve."
struct RouteOffer {
    FlowId flow{};
    Advert advert;
    Rank slack = 0;                ///< How far from the valve's best path the offer may still stray on its way up.
    std::uint8_t level_steps = 0;  ///< How many times running it has gone to a node that is no nearer to a gateway.
    bool last = false;             ///< It won't be repeated, and is good only until other ways have taken over.
};
inline constexpr Rank most_slack = 31;
inline constexpr std::uint8_t most_level_steps = 3;

inline constexpr std::size_t most_offers = 9;
inline constexpr std::size_t most_peers = 3;
inline constexpr std::size_t most_grants = 31;

inline constexpr int clock_bits = 10;

/// Why a command goes back up.
inline constexpr Rank all_ways_visited = 0;
inline constexpr Rank all_ways_failing = 1;
inline constexpr Rank no_way_left = no_rank;

struct Packet : MessageList {
    std::uint32_t counter = 0;  ///< Rises with each frame of a sender. The lowest 8 bits are the MAC sequence number.
    std::uint16_t clock = 0;    ///< The lowest `clock_bits` of the least that the receiver's uptime can be.
    Advert advert;              ///< The sender's way up. Its rank is always on the air.
    bool has_advert = false;    ///< Whether the rest of it is.
    bool solicits = false;      ///< Asks all who hear it for a beacon.
    bool returned = false;      ///< Its commands are going back up from a dead end.
    /// Only the sequence number of `counter` is on the air. The receiver has the rest from the sender's last frame.
    bool short_counter = false;
    bool only_way = false;  ///< The sender has no sound link but this for what the frame holds.
    /// With commands, in place of the sender's own rank: what it takes the receiver's way to the first one's valve to
    /// cost. If they are `returned`, why: one of the three below.
    std::optional<Rank> expected_rank;
    /// Where the sender listens. With a hello, that says it instead.
    Channel home = first_channel;
    std::optional<Upkeep> upkeep;
    std::optional<Hello> hello;
    Few<RouteOffer, most_offers> offers;  ///< Without a hello, these only correct earlier ones.
    Few<Address, most_peers> peers;       ///< Others who get the same offers.
    /// These go alone, to a child whose life the sender may not know. So their frame is sealed for the sender's own.
    Few<Grant, most_grants> grants;
    /// What its messages have lost of their time since their sender lags behind this node's clock. Only `FrameGuard`
    /// sets it.
    Duration lag{};
    /// The receiver's last frame was damaged. This goes alone too, and is sealed as grants are.
    bool asks_again = false;

    [[nodiscard]] bool is_for_senders_life() const { return asks_again || !grants.empty(); }
    /// Such a beacon corrects the clock of those who know its sender. It invites nobody.
    [[nodiscard]] bool tells_only_time() const { return hello && !has_advert && hello->channels.none(); }
};

/// The size of the body, seal included.
std::size_t encoded_bits(const Packet& packet);
inline constexpr std::size_t advert_bits = hops_bits + byte_bits * std::tuple_size_v<RouterState>;
inline constexpr std::size_t max_body_bits = byte_bits * max_body_bytes;

/// Fills the frame's sequence number and body, leaving room for the seal. Times left count from `base`.
void encode(const Packet& packet, Instant base, Frame& frame);

/// Times left count from `base`. False if the frame is malformed.
bool decode(const Frame& frame, Instant base, Packet& packet);

}  // namespace punctual::mesh::old
