#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/frame/packing.hpp"

namespace punctual::mesh::old {

inline std::uint8_t random_byte(Random& random) { return static_cast<std::uint8_t>(random.bits()); }

inline std::uint8_t random_bits(Random& random, std::size_t width) {
    return static_cast<std::uint8_t>(low_bits(random.bits(), width));
}

/// Of one of a few gateways, or of none.
inline Pulse random_pulse(Random& random) { return {random.below(4) << byte_bits, random_byte(random)}; }

/// Mostly of a rank that a node would build on.
inline Advert random_advert(Random& random) {
    return {.rank = static_cast<Rank>(random.below(random.chance(0.7) ? 16 : 256)),
            .hops = static_cast<std::uint8_t>(random.below(max_hops + 1)),
            .state = {random_byte(random), random_byte(random), random_byte(random)}};
}

/// Mostly of one of the first few flows.
inline FlowId random_flow(Random& random) { return static_cast<FlowId>(random.below(random.chance(0.8) ? 8 : 65536)); }

inline Message random_message(Random& random, Instant now) {
    Message message{.kind = static_cast<Kind>(random.below(8)),
                    .priority = static_cast<std::uint8_t>(random.below(lowest_priority + 1)),
                    .q_class = static_cast<std::uint8_t>(random.below(q_classes.size())),
                    .flow = random_flow(random),
                    .tag = static_cast<Tag>(random.bits()),
                    .serial = random.bits() >> random.below(64),
                    .expires = now + random.between(0s, random.chance(0.5) ? 300ms : longest_life)};
    if (message.expires < now + 256ms && random.chance(0.7))
        message.life = message.expires < now + 128ms ? Life::to_128_ms : Life::to_256_ms;
    message.whole_serial = message.goes_down() && random.chance(0.5);
    message.bundled = message.kind == Kind::receipt && random.chance(0.5);
    message.brief = message.may_be_brief() && random.chance(0.5);
    message.urgent = random.chance(0.2);
    if (random.chance(0.2)) message.weak_hop = static_cast<Address>(random.bits());
    message.payload.resize(random.chance(0.6) ? 5 : 1 + random.below(max_payload_bytes));
    for (std::uint8_t& byte : message.payload) byte = random_byte(random);
    return message;
}

/// Well formed, but with no regard to what a child would ask.
inline Upkeep random_upkeep(Random& random) {
    const auto channel = [&] { return static_cast<Channel>(first_channel + random.below(channel_count)); };
    Upkeep upkeep{.ask = static_cast<Upkeep::Ask>(random.below(3))};
    if (random.chance(0.5))
        upkeep.demand = {DemandCode::decode(random_byte(random)), DemandCode::decode(random_byte(random))};
    if (random.chance(0.3)) upkeep.request = {random.chance(0.5) ? ~Ticks{0} : random.bits(), channel()};
    if (random.chance(0.3)) upkeep.retune = {static_cast<Berth>(random.below(3)), channel()};
    if (random.chance(0.2)) upkeep.visit = {channel(), random.chance(0.5)};
    upkeep.ends = random.chance(0.3);
    return upkeep;
}

/// One that fits a frame, and is well formed.
inline Packet random_packet(Random& random, Instant now) {
    Packet packet{.counter = static_cast<std::uint32_t>(random.bits()),
                  .clock = static_cast<std::uint16_t>(random.below(1 << clock_bits)),
                  .advert = random_advert(random),
                  .has_advert = random.chance(0.8)};
    if (random.chance(0.5)) {
        packet.solicits = random.chance(0.2);
        packet.hello = {.channels = random.chance(0.5) ? random.bits() : 1U << random.below(channel_count),
                        .root_channels = random.bits(),
                        .epoch = random.below(1 << 24),
                        .uptime = std::chrono::milliseconds(random.bits() >> 24),
                        .suspicion = random_pulse(random),
                        .gone = random_pulse(random)};
        packet.advert.pulse = random_pulse(random);
    }
    if (random.chance(packet.hello ? 0.6 : 0.1)) {
        packet.offers.resize(1 + random.below(most_offers));
        for (RouteOffer& offer : packet.offers)
            offer = {random_flow(random), random_advert(random), static_cast<Rank>(random.below(most_slack + 1)),
                     static_cast<std::uint8_t>(random.below(most_level_steps + 1)), random.chance(0.5)};
        packet.peers.resize(random.below(most_peers + 1));
        for (Address& peer : packet.peers) peer = static_cast<Address>(random.below(32));
    }
    if (packet.hello && packet.offers.empty() && random.chance(0.5)) {
        packet.hello->way_out = {random.below(1 << 24), static_cast<Rank>(random.below(no_rank)),
                                 static_cast<Address>(random.below(32))};
    }
    packet.only_way = random.chance(0.3);
    if (!packet.hello) packet.home = first_channel + random.below(channel_count);
    if (!packet.hello && packet.offers.empty() && random.chance(0.1)) {
        packet.grants.resize(random.below(most_grants + 1));
        packet.asks_again = packet.grants.empty();
        for (Grant& grant : packet.grants)
            grant = {random_flow(random), static_cast<FlowState>(random.below(5)), random.chance(0.5)};
        return packet;
    }
    packet.short_counter = !packet.hello && random.chance(0.3);
    if (!packet.hello && packet.offers.empty() && random.chance(0.3)) packet.upkeep = random_upkeep(random);
    packet.last_hop = random.chance(0.3);
    while (!packet.hello && packet.messages.size() < most_messages && random.chance(0.85)) {
        Message message = random_message(random, now);
        if (!packet.messages.empty() && random.chance(0.5)) {
            message.priority = packet.messages.back().priority;
            message.q_class = packet.messages.back().q_class;
        }
        message.merged = packet.last_hop && message.may_merge() && random.chance(0.5);
        if (!add_message(packet, message, max_body_bits)) break;
        packet.returned = random.chance(0.2);
    }
    return packet;
}

}  // namespace punctual::mesh::old
