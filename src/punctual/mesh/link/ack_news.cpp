#include "punctual/mesh/link/ack_news.hpp"

#include <cmath>

#include "punctual/core/overloaded.hpp"
#include "punctual/mesh/frame/log_code.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t id_bits = 16;
constexpr std::size_t queued_bits = 3;
/// The codes beyond the last rank. A way that has a level is crowded, and a closed one needs none.
constexpr FlowRank roomy_code = last_rank + 1;
constexpr FlowRank closed_code = last_rank + 2;
/// A relay that overflowed lately is likely to do so again.
constexpr Duration backlog_memory = 500ms;
constexpr Duration least_backlog = 500us;
/// Milliseconds up to 6,600, in steps of 7%.
using TimeCode = LogCode<7, 10>;
/// Milliseconds up to 1,300, in steps of 26%.
using WaitCode = LogCode<5, 3>;
/// From 0.0001 to 4.8, in steps of 15%.
using RateCode = LogCode<6, 5, 1280>;
/// A curve's first time, up to 1,500 ms in steps of 3%, and what each further one adds, up to 116 ms in steps of 9%.
using StartCode = LogCode<8, 24>;
using StretchCode = LogCode<6, 8, 2>;
/// From 0.0002 to 1, in steps of 26%.
using DropCode = LogCode<5, 3, 1280>;
/// Shares up to 0.31, rounded down.
constexpr std::size_t repeats_bits = 5;
constexpr float repeats_unit = 0.01F;

template <class Code>
void put(auto& out, float value) {
    out.put(Code::encode(value), Code::bits);
}

template <class Code>
float take(BitReader& in) {
    return Code::decode(in.take<std::uint32_t>(Code::bits));
}

void put_delay(auto& out, const PathDelay& delay) {
    put<TimeCode>(out, static_cast<float>(to_ms(delay.base)));
    for (const float rate : delay.rates) put<RateCode>(out, rate);
    out.put_flag(delay.has_drops);
}

PathDelay take_delay(BitReader& in) {
    PathDelay delay{from_ms(take<TimeCode>(in))};
    for (float& rate : delay.rates) rate = take<RateCode>(in);
    delay.has_drops = in.take_flag();
    return delay;
}

void put_curve(auto& out, const DelayCurve& curve) {
    put<StartCode>(out, curve.times_ms.front());
    float told = StartCode::decode(StartCode::encode(curve.times_ms.front()));
    for (const float time : std::span(curve.times_ms).subspan(1)) {
        put<StretchCode>(out, time - told);
        told += StretchCode::decode(StretchCode::encode(time - told));
    }
    put<DropCode>(out, curve.drop);
}

DelayCurve take_curve(BitReader& in) {
    DelayCurve curve{{take<StartCode>(in)}};
    for (std::size_t level = 1; level < curve.times_ms.size(); ++level)
        curve.times_ms.at(level) = curve.times_ms.at(level - 1) + take<StretchCode>(in);
    curve.drop = take<DropCode>(in);
    return curve;
}

void put_repeats(auto& out, float share) {
    out.put(std::min(static_cast<unsigned>(share / repeats_unit), (1U << repeats_bits) - 1), repeats_bits);
}

float take_repeats(BitReader& in) { return static_cast<float>(in.take<unsigned>(repeats_bits)) * repeats_unit; }

/// Most ways have no backlog and shed nothing, and their news is then two bytes shorter.
void put_way_up(auto& out, const WayUpNews& up) {
    put_delay(out, up.excess);
    put_repeats(out, up.repeats);
    const bool is_full = up.queues.wait > 0us || up.level < last_rank || up.closed;
    out.put_flag(is_full);
    if (!is_full) return out.put_flag(up.crowded);
    put<WaitCode>(out, static_cast<float>(to_ms(up.queues.wait)));
    out.put(up.queues.first, traffic_class_bits);
    const bool roomy = !up.crowded && up.level == last_rank;
    out.put(up.closed ? closed_code : roomy ? roomy_code : up.level, flow_rank_bits);
}

WayUpNews take_way_up(BitReader& in) {
    WayUpNews up{.excess = take_delay(in), .repeats = take_repeats(in)};
    if (!in.take_flag()) {
        up.crowded = in.take_flag();
        return up;
    }
    up.queues = {from_ms(take<WaitCode>(in)), in.take<TrafficClass>(traffic_class_bits)};
    const auto code = in.take<FlowRank>(flow_rank_bits);
    up.level = std::min(code, last_rank);
    up.closed = code == closed_code;
    up.crowded = code <= last_rank;
    return up;
}

/// The part that both kinds of its news have.
WayDownNews& take_way_down(BitReader& in, News& news) {
    auto& down = news.topic.emplace<WayDownNews>();
    down.flow = in.take<FlowId>(id_bits);
    down.delay = take_curve(in);
    down.repeats = take_repeats(in);
    return down;
}

}  // namespace

Backlog Backlog::after(Duration time) const {
    if (wait < least_backlog) return {};
    const Duration left = scaled(wait, std::exp(-to_ms(time) / to_ms(backlog_memory)));
    return left < least_backlog ? Backlog{} : Backlog{left, first};
}

AckNews encode(const News& news) {
    AckNews bytes;
    BasicBitWriter out(bytes);
    out.put_flag(news.damaging);
    const bool is_way_up = std::holds_alternative<WayUpNews>(news.topic);
    out.put_flag(is_way_up);
    std::visit(Overloaded{[&](const WayUpNews& up) { put_way_up(out, up); },
                          [&](const WayDownNews& down) {
                              out.put_flag(!down.is_whole);
                              if (down.is_whole) out.put_flag(true);
                              out.put(number(down.flow), id_bits);
                              put_curve(out, down.delay);
                              put_repeats(out, down.repeats);
                              if (down.is_whole) return;
                              out.put(down.closed ? WayDownNews::most_queued + 1 : down.queued, queued_bits);
                          },
                          [&](const Objection& objection) {
                              out.put(0, 2);
                              out.put(number(objection.relay), id_bits);
                              out.put_flag(objection.flow.has_value());
                              if (objection.flow) out.put(number(*objection.flow), id_bits);
                          }},
               news.topic);
    if (news.gap) {
        out.put(number(news.gap->sender), id_bits);
        out.put(news.gap->first, byte_bits);
        out.put(news.gap->frames, byte_bits);
    }
    out.finish();
    return bytes;
}

std::optional<News> decode_news(const AckNews& bytes) {
    BitReader in(view(bytes));
    News news{.damaging = in.take_flag()};
    if (in.take_flag()) {
        news.topic = take_way_up(in);
    } else if (in.take_flag()) {
        auto& down = take_way_down(in, news);
        const auto code = in.take<std::uint8_t>(queued_bits);
        down.closed = code > WayDownNews::most_queued;
        down.queued = down.closed ? 0 : code;
    } else if (in.take_flag()) {
        take_way_down(in, news).is_whole = true;
    } else {
        auto& objection = news.topic.emplace<Objection>();
        objection.relay = in.take<Address>(id_bits);
        if (in.take_flag()) objection.flow = in.take<FlowId>(id_bits);
    }
    if (!in.at_end()) news.gap = FrameGap{in.take<Address>(id_bits), in.take_byte(), in.take_byte()};
    if (!in.ok() || !in.at_end()) return std::nullopt;
    return news;
}

}  // namespace punctual::mesh
