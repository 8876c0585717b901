#include "punctual/mesh/old/frame/ack.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t pulse_form_bytes = 6 + gateway_name_bytes;
/// Of an objection or a grant, which are for one node.
constexpr std::size_t addressed_form_bytes = 10;
constexpr std::size_t state_bits = 3;
constexpr std::size_t backbone_form_bytes = 13;
constexpr std::size_t wait_bits = 4;
constexpr int wait_unit = 4;
constexpr int pairs_per_cycle = ticks_per_cycle / 2;

using DeviationCode = LogCode<4, 3>;

/// A share from 0 to `most`, in even steps.
template <std::size_t width, int most_percent>
struct ShareCode {
    static constexpr std::size_t bits = width;
    static constexpr float step = most_percent / 100.0F / ((1 << width) - 1);

    static std::uint64_t encode(float share) {
        return std::lround(std::clamp(share, 0.0F, most_percent / 100.0F) / step);
    }
    static float decode(std::uint32_t code) { return step * static_cast<float>(code); }
};
using UtilisationCode = ShareCode<5, 124>;
using ReserveCode = ShareCode<4, 75>;

template <class Code>
float take(BitReader& in) {
    return Code::decode(in.take<std::uint32_t>(Code::bits));
}

void put(BitWriter& out, const Prospect& prospect) {
    out.put(prospect.cycle, byte_bits);
    for (int pair = 0; pair < pairs_per_cycle; ++pair) out.put_flag((prospect.busy >> (2 * pair) & 3) != 0);
    out.put(PriceCode::encode(prospect.heavy_price), PriceCode::bits);
    out.put(UtilisationCode::encode(prospect.utilisation), UtilisationCode::bits);
    out.put(ReserveCode::encode(prospect.reserve), ReserveCode::bits);
    out.put(DeviationCode::encode(prospect.deviation_ms), DeviationCode::bits);
    out.put(prospect.departures, 2);
}

Prospect take_prospect(BitReader& in) {
    Prospect prospect{.cycle = in.take_byte()};
    for (int pair = 0; pair < pairs_per_cycle; ++pair) prospect.busy |= 3 * in.take(1) << (2 * pair);
    prospect.heavy_price = take<PriceCode>(in);
    prospect.utilisation = take<UtilisationCode>(in);
    prospect.reserve = take<ReserveCode>(in);
    prospect.deviation_ms = take<DeviationCode>(in);
    prospect.departures = in.take<std::uint8_t>(2);
    return prospect;
}

void put(BitWriter& out, const Answer& answer) {
    out.put(answer.ticket, ticket_bits);
    out.put(answer.cycle, byte_bits);
    out.put(answer.phase, phase_bits);
    out.put(answer.appointment.start, tick_bits);
    out.put(answer.appointment.length, length_bits);
    out.put(answer.taken.to_ulong(), channel_count);
    out.put(answer.wait / wait_unit, wait_bits);
}

Answer take_answer(BitReader& in) {
    return {.ticket = in.take<std::uint16_t>(ticket_bits),
            .cycle = in.take_byte(),
            .phase = in.take<Phase>(phase_bits),
            .appointment = {in.take<std::uint8_t>(tick_bits), in.take<std::uint8_t>(length_bits)},
            .taken = in.take(channel_count),
            .wait = static_cast<std::uint8_t>(in.take(wait_bits) * wait_unit + wait_unit / 2)};
}

bool take_addressed(BitReader& in, Ack& ack) {
    const auto node = in.take<Address>(16);
    const std::optional<FlowId> flow = in.take_flag() ? std::optional(in.take<FlowId>(16)) : std::nullopt;
    if (!flow || !in.take_flag()) {
        ack.objection = {node, flow};
        return true;
    }
    ack.grant = {node, {.flow = *flow, .state = in.take<FlowState>(state_bits), .spare = in.take_flag()}};
    return ack.grant->grant.state <= FlowState::closed;
}

}  // namespace

AckBody encode(const Ack& ack, std::int64_t second) {
    FrameBody body;
    BitWriter out(body);
    out.put(ack.advert.rank, byte_bits);
    out.put(static_cast<std::uint64_t>(second), 2);
    out.put(ack.advert.hops, hops_bits);
    out.put_bytes(ack.advert.state);
    if (ack.objection) {
        out.put(number(ack.objection->relay), 16);
        out.put_flag(ack.objection->flow.has_value());
        out.put(number(ack.objection->flow.value_or(FlowId{})), 16);
    } else if (ack.grant) {
        out.put(number(ack.grant->child), 16);
        out.put_flag(true);
        out.put(number(ack.grant->grant.flow), 16);
        out.put_flag(true);
        out.put(number(ack.grant->grant.state), state_bits);
        out.put_flag(ack.grant->grant.spare);
    } else if (ack.answer || ack.prospect) {
        out.put_flag(ack.answer.has_value());
        ack.answer ? put(out, *ack.answer) : put(out, *ack.prospect);
    } else {
        out.put(ack.advert.pulse.tick, byte_bits);
        out.put(ack.advert.pulse.gateway, byte_bits * gateway_name_bytes);
    }
    out.finish();
    return {body.begin(), body.end()};
}

std::optional<Ack> decode_ack(ByteView body, std::int64_t& second) {
    if (body.size() != pulse_form_bytes && body.size() != addressed_form_bytes && body.size() != backbone_form_bytes)
        return std::nullopt;
    BitReader in(body);
    Ack ack{.advert = {.rank = in.take_byte()}};
    second = in.take<std::int64_t>(2);
    ack.advert.hops = in.take<std::uint8_t>(hops_bits);
    ack.advert.state = {in.take_byte(), in.take_byte(), in.take_byte()};
    if (body.size() == pulse_form_bytes) {
        ack.advert.pulse.tick = in.take_byte();
        ack.advert.pulse.gateway = in.take<GatewayName>(byte_bits * gateway_name_bytes);
    } else if (body.size() == addressed_form_bytes) {
        if (!take_addressed(in, ack)) return std::nullopt;
    } else if (in.take_flag()) {
        ack.answer = take_answer(in);
    } else {
        ack.prospect = take_prospect(in);
    }
    return ack;
}

}  // namespace punctual::mesh::old
