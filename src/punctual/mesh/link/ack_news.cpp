#include "punctual/mesh/link/ack_news.hpp"

#include <cmath>

#include "punctual/core/overloaded.hpp"
#include "punctual/mesh/frame/log_code.hpp"

namespace punctual::mesh {
namespace {

enum class Topic : std::uint8_t { way_up, way_down, objection };
constexpr std::size_t topic_bits = 2;
constexpr std::size_t id_bits = 16;
constexpr std::size_t priority_bits = 2;
/// A relay that overflowed lately is likely to do so again.
constexpr Duration backlog_memory = 500ms;
constexpr Duration least_backlog = 500us;
/// Milliseconds up to 6,600, in steps of 7%.
using TimeCode = LogCode<7, 10>;
/// From 0.0002 to 1, in steps of 26%.
using DropCode = LogCode<5, 3, 1280>;

template <class Code>
void put(auto& out, float value) {
    out.put(Code::encode(value), Code::bits);
}

template <class Code>
float take(BitReader& in) {
    return Code::decode(in.take<std::uint32_t>(Code::bits));
}

void put_delay(auto& out, const Delay& delay) {
    put<TimeCode>(out, delay.mean);
    put<TimeCode>(out, std::sqrt(delay.variance));
    put<TimeCode>(out, delay.tail_mean);
    put<DropCode>(out, delay.drop);
}

Delay take_delay(BitReader& in) {
    Delay delay{.mean = take<TimeCode>(in)};
    const float deviation = take<TimeCode>(in);
    delay.variance = deviation * deviation;
    delay.tail_mean = take<TimeCode>(in);
    delay.drop = take<DropCode>(in);
    return delay;
}

}  // namespace

Backlog Backlog::after(Duration time) const {
    if (wait < least_backlog) return {};
    const Duration left = scaled(wait, std::exp(-to_ms(time) / to_ms(backlog_memory)));
    return left < least_backlog ? Backlog{} : Backlog{left, priority};
}

AckNews encode(const News& news) {
    AckNews bytes;
    BasicBitWriter out(bytes);
    out.put(news.topic.index(), topic_bits);
    out.put_flag(news.damaging);
    std::visit(Overloaded{[&](const WayUpNews& up) {
                              put_delay(out, up.excess);
                              put<TimeCode>(out, static_cast<float>(to_ms(up.queues.wait)));
                              out.put(up.queues.priority, priority_bits);
                              out.put(up.level, byte_bits);
                              out.put_flag(up.closed);
                              out.put_flag(up.crowded);
                          },
                          [&](const WayDownNews& down) {
                              out.put(number(down.flow), id_bits);
                              put_delay(out, down.delay);
                              out.put_flag(down.closed);
                          },
                          [&](const Objection& objection) {
                              out.put(number(objection.relay), id_bits);
                              out.put_flag(objection.flow.has_value());
                              if (objection.flow) out.put(number(*objection.flow), id_bits);
                          }},
               news.topic);
    out.finish();
    return bytes;
}

std::optional<News> decode_news(const AckNews& bytes) {
    BitReader in(view(bytes));
    const auto topic = in.take<Topic>(topic_bits);
    News news{.damaging = in.take_flag()};
    if (topic == Topic::way_up) {
        news.topic = WayUpNews{take_delay(in),
                               {from_ms(take<TimeCode>(in)), in.take<std::uint8_t>(priority_bits)},
                               in.take_byte(),
                               in.take_flag(),
                               in.take_flag()};
    } else if (topic == Topic::way_down) {
        auto& down = news.topic.emplace<WayDownNews>();
        down.flow = in.take<FlowId>(id_bits);
        down.delay = take_delay(in);
        down.closed = in.take_flag();
    } else {
        auto& objection = news.topic.emplace<Objection>();
        objection.relay = in.take<Address>(id_bits);
        if (in.take_flag()) objection.flow = in.take<FlowId>(id_bits);
    }
    if (topic > Topic::objection || !in.ok() || !in.at_end()) return std::nullopt;
    return news;
}

}  // namespace punctual::mesh
