#include "punctual/mesh/old/frame/packet.hpp"

#include <bit>

#include "punctual/core/check.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::uint8_t version = 5 % 4;  // The field has its two low bits.
constexpr Duration uptime_unit = 1ms;

void put_path(auto& out, const Advert& advert) {
    out.put(advert.hops, hops_bits);
    out.put_bytes(advert.state);
}

void take_path(BitReader& in, Advert& advert) {
    advert.hops = in.take<std::uint8_t>(hops_bits);
    advert.state = {in.take_byte(), in.take_byte(), in.take_byte()};
}

void put_hello(auto& out, const Hello& hello, Pulse own, bool has_offers) {
    out.put(hello.channels.to_ulong(), channel_count);
    out.put(hello.root_channels.to_ulong(), channel_count);
    out.put(hello.epoch, 24);
    out.put(static_cast<std::uint64_t>(hello.uptime / uptime_unit), 40);
    for (const Pulse pulse : {own, hello.suspicion, hello.gone}) {
        out.put_flag(pulse != Pulse{});
        if (pulse == Pulse{}) continue;
        out.put(pulse.gateway, byte_bits * gateway_name_bytes);
        out.put(pulse.tick, byte_bits);
    }
    // Offers leave no room for it.
    if (has_offers) return;
    out.put_flag(hello.way_out.rank != no_rank);
    if (hello.way_out.rank == no_rank) return;
    out.put(hello.way_out.gateway, byte_bits * gateway_name_bytes);
    out.put(hello.way_out.rank, byte_bits);
    out.put(number(hello.way_out.via), 16);
}

Hello take_hello(BitReader& in, Pulse& own, bool has_offers) {
    Hello hello{.channels = in.take(channel_count),
                .root_channels = in.take(channel_count),
                .epoch = in.take<std::uint32_t>(24),
                .uptime = uptime_unit * in.take<std::int64_t>(40)};
    for (Pulse* pulse : {&own, &hello.suspicion, &hello.gone})
        *pulse = in.take_flag() ? Pulse{in.take<GatewayName>(byte_bits * gateway_name_bytes), in.take_byte()} : Pulse{};
    if (!has_offers && in.take_flag())
        hello.way_out = {in.take<GatewayName>(byte_bits * gateway_name_bytes), in.take_byte(), in.take<Address>(16)};
    return hello;
}

void put_offers(auto& out, const Packet& packet) {
    out.put(packet.offers.size(), 4);
    out.put(packet.peers.size(), 2);
    for (const Address peer : packet.peers) out.put(number(peer), 16);
    for (const RouteOffer& offer : packet.offers) {
        out.put(number(offer.flow), 16);
        out.put(offer.slack, 5);
        out.put(offer.level_steps, 2);
        out.put_flag(offer.last);
        out.put(offer.advert.rank, byte_bits);
        put_path(out, offer.advert);
    }
}

bool take_offers(BitReader& in, Packet& packet) {
    const std::size_t offers = in.take(4);
    if (offers > most_offers) return false;
    packet.offers.resize(offers);
    packet.peers.resize(in.take(2));
    for (Address& peer : packet.peers) peer = in.take<Address>(16);
    for (RouteOffer& offer : packet.offers) {
        offer.flow = in.take<FlowId>(16);
        offer.slack = in.take<Rank>(5);
        offer.level_steps = in.take<std::uint8_t>(2);
        offer.last = in.take_flag();
        offer.advert.rank = in.take_byte();
        take_path(in, offer.advert);
    }
    return true;
}

void put_grants(auto& out, const Packet& packet) {
    out.put(packet.grants.size(), std::bit_width(most_grants));
    for (const Grant& grant : packet.grants) {
        out.put(number(grant.flow), 16);
        out.put(number(grant.state), 3);
        out.put_flag(grant.spare);
    }
}

bool take_grants(BitReader& in, Packet& packet) {
    packet.grants.resize(in.take(std::bit_width(most_grants)));
    for (Grant& grant : packet.grants) {
        grant = {.flow = in.take<FlowId>(16), .state = in.take<FlowState>(3), .spare = in.take_flag()};
        if (grant.state > FlowState::closed) return false;
    }
    return !packet.hello && packet.offers.empty() && in.at_end();
}

void put_packet(auto& out, const Packet& packet, Instant base) {
    out.put_flag(packet.has_advert);
    out.put_flag(packet.hello.has_value());
    out.put_flag(!packet.offers.empty());
    // Only a beacon solicits, and it has no messages.
    out.put_flag(packet.solicits || packet.returned);
    out.put_flag(packet.short_counter);
    out.put(packet.clock >> (clock_bits - 1), 1);
    // Every version has had its number in these two bits.
    out.put(version, 2);
    out.put(packet.clock, clock_bits - 1);
    if (!packet.short_counter) out.put(packet.counter >> byte_bits, 24);
    out.put(packet.expected_rank.value_or(packet.advert.rank), byte_bits);
    out.put_flag(packet.only_way);
    out.put_flag(packet.is_for_senders_life());
    if (!packet.hello) out.put(packet.home - first_channel, channel_bits);
    if (!packet.hello) out.put_flag(packet.upkeep.has_value());
    if (!packet.hello && packet.upkeep) put_upkeep(out, *packet.upkeep);
    if (packet.has_advert) put_path(out, packet.advert);
    if (packet.hello) put_hello(out, *packet.hello, packet.advert.pulse, !packet.offers.empty());
    if (!packet.offers.empty()) put_offers(out, packet);
    if (packet.is_for_senders_life()) put_grants(out, packet);
    put_list(out, packet, base);
}

}  // namespace

std::size_t encoded_bits(const Packet& packet) {
    BitCounter counter;
    put_packet(counter, packet, {});
    return counter.bits + byte_bits * seal_bytes;
}

void encode(const Packet& packet, Instant base, Frame& frame) {
    check(encoded_bits(packet) <= max_body_bits, "a packet fits its frame");
    for (const Message& message : packet.messages) {
        check(!message.payload.empty(), "a message has a payload");
        check(!message.brief || message.may_be_brief(), "only a plain or spare reading is brief");
    }
    frame.sequence = static_cast<std::uint8_t>(packet.counter);
    frame.body.clear();
    BitWriter out(frame.body);
    put_packet(out, packet, base);
    out.finish();
    frame.body.resize(frame.body.size() + seal_bytes);
}

bool decode(const Frame& frame, Instant base, Packet& packet) {
    if (frame.body.size() < seal_bytes) return false;
    BitReader in(view(frame.body).first(frame.body.size() - seal_bytes));
    packet.has_advert = in.take_flag();
    const bool has_hello = in.take_flag();
    const bool has_offers = in.take_flag();
    const bool asks = in.take_flag();
    packet.solicits = has_hello && asks;
    packet.returned = !has_hello && asks;
    packet.short_counter = in.take_flag();
    const std::uint64_t clock_top = in.take(1);
    if (in.take(2) != version) return false;
    packet.clock = static_cast<std::uint16_t>(clock_top << (clock_bits - 1) | in.take(clock_bits - 1));
    packet.counter = in.take<std::uint32_t>(packet.short_counter ? 0 : 24) << byte_bits | frame.sequence;
    packet.advert = {.rank = in.take_byte()};
    packet.only_way = in.take_flag();
    const bool has_grants = in.take_flag();
    packet.home = first_channel + in.take<Channel>(has_hello ? 0 : channel_bits);
    packet.upkeep.reset();
    if (!has_hello && in.take_flag() && !(packet.upkeep = take_upkeep(in))) return false;
    if (packet.has_advert) take_path(in, packet.advert);
    packet.hello.reset();
    if (has_hello) packet.hello = take_hello(in, packet.advert.pulse, has_offers);
    packet.offers.clear();
    packet.peers.clear();
    if (has_offers && !take_offers(in, packet)) return false;
    packet.grants.clear();
    if (has_grants && !take_grants(in, packet)) return false;
    packet.asks_again = has_grants && packet.grants.empty();
    if (!take_list(in, base, packet)) return false;
    // Only frames that keep the graph up have a hello.
    if (packet.hello && (!packet.messages.empty() || packet.short_counter)) return false;
    packet.expected_rank.reset();
    if (!packet.messages.empty() && packet.messages.front().goes_down()) packet.expected_rank = packet.advert.rank;
    return in.ok();
}

}  // namespace punctual::mesh::old
