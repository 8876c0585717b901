#include "punctual/mesh/link/clock_exchange.hpp"

#include "punctual/mesh/frame/frame_kind.hpp"

namespace punctual::mesh {
namespace {

/// The doubt at which a link that is in use asks: every 19 s at 40 ppm. A hop then costs a message 0.75 ms on average.
constexpr Duration working_doubt = 3ms;
constexpr Duration close_doubt = working_doubt / 6;
/// For a link that is kept in reserve, and for a question that displaces messages.
constexpr Duration standby_doubt = 4 * working_doubt;
/// With poor crystals the air would fill with questions. Messages then bear the doubt, which their bounds allow for.
constexpr int least_cycles_between_asks = 16;
/// A question is repeated after two cycles, and half as often after every three, down to about once a second.
constexpr int most_ask_doublings = 4;
/// An answer is tied to the network time in these steps, so that a recorded one is soon worthless.
constexpr Duration context_step = 100ms;
/// More than can be asked of a radio in a cycle.
constexpr std::size_t most_owed = 64;

}  // namespace

Duration ClockExchange::time_doubt() const {
    Duration doubt{};
    for (std::size_t radio = 0; radio < radios_.count(); ++radio) doubt = std::max(doubt, radios_[radio].time_doubt());
    return doubt;
}

Instant ClockExchange::ask_at(Instant now, const LinkState& link, bool at_a_cost) const {
    const std::optional<Duration> doubt = guard_.clock_doubt(now, link.plan.neighbour);
    // A wrong tag on an acknowledgement may be the only sign that the neighbour has restarted.
    if (!doubt || link.false_acks > 0) return std::max(now, link.may_ask_at);
    if (doubt_per_second_ == 0) return never;
    const bool in_use = link.plan.use == Link::Use::parent || link.carries_commands;
    const Duration in_work = link.needs_close_clock ? close_doubt : working_doubt;
    const Duration allowed = std::max(in_use && !at_a_cost ? in_work : standby_doubt,
                                      scaled(least_cycles_between_asks * clock_.timing.cycle(), doubt_per_second_));
    const Duration wait = scaled(std::max(allowed - *doubt, 0us), std::min(1 / doubt_per_second_, 1e6));
    return std::max(now + wait, link.may_ask_at);
}

const ClockExchange::Answer* ClockExchange::awaited(Instant now, std::size_t radio) const {
    const auto found = std::ranges::find(awaited_, radio, &Answer::radio);
    return found != awaited_.end() && now < found->first_bit ? &*found : nullptr;
}

bool ClockExchange::would_hide_answer(std::span<const Window> own, const FarWindow& window) const {
    return std::ranges::any_of(own, [&](const Window& other) {
        const int later = (other.start - window.start + cycle_ticks) % cycle_ticks;
        return other.radio == window.radio && later > 0 && later <= clock_.timing.window_ticks();
    });
}

Instant ClockExchange::free_at(Instant now, std::size_t radio) const {
    const Answer* answer = awaited(now, radio);
    return answer != nullptr ? answer->first_bit + clock_.timing.frame_time(answer_bytes) : now;
}

void ClockExchange::on_asked(Instant now, const Slot& slot, Channel channel, bool acknowledged) {
    const Timing& timing = clock_.timing;
    LinkState& link = *slot.link;
    link.may_ask_at = now +
                      timing.cycle() * (2 << std::min(link.unanswered_asks / failures_to_break, most_ask_doublings)) -
                      timing.cycle() / 2;
    link.unanswered_asks = std::min(link.unanswered_asks + 1, INT16_MAX);
    if (!acknowledged) return;
    const Instant first_bit = slot.first_bit + timing.cycle();
    std::erase_if(awaited_, [&](const Answer& old) { return old.radio == slot.radio; });
    awaited_.push_back({link.plan.neighbour, slot.radio, channel, first_bit});
    radios_[slot.radio].open_window({channel, first_bit - timing.guard, timing.window_length()});
}

Bytes<10> ClockExchange::context(Address asker, Instant instant) const {
    Bytes<10> bytes;
    put_uint(bytes, number(asker), 2);
    put_uint(bytes, static_cast<std::uint64_t>(clock_.network_time(instant) / context_step), 8);
    return bytes;
}

void ClockExchange::on_answer(const Reception& reception, std::span<LinkState> links) {
    const Frame& frame = reception.frame;
    const auto is_right_at = [&](Instant instant) {
        return guard_.take_clock(frame.source, view(context(self_, instant)), view(frame.body).subspan(1),
                                 reception.started_at + time_doubt());
    };
    const Duration error = clock_.timing.window_length();
    if (!is_right_at(reception.started_at - error) && !is_right_at(reception.started_at + error)) return;
    for (LinkState& link : links) {
        if (link.plan.neighbour == frame.source) link.unanswered_asks = link.false_acks = 0;
    }
}

void ClockExchange::on_question(std::size_t radio, const Reception& reception) {
    if (owed_.size() == most_owed) owed_.erase(owed_.begin());
    owed_.push_back({reception.frame.source, static_cast<std::uint8_t>(radio), reception.channel,
                     reception.started_at + clock_.timing.cycle()});
}

std::optional<ClockExchange::Answer> ClockExchange::next_answer(std::size_t radio, Instant from) {
    std::erase_if(owed_, [&](const Answer& old) { return old.radio == radio && old.first_bit < from; });
    const auto found = std::ranges::find(owed_, radio, &Answer::radio);
    return found != owed_.end() ? std::optional(*found) : std::nullopt;
}

Frame ClockExchange::make_answer(const Answer& answer) const {
    const ClockStatement statement =
        guard_.state_clock(view(context(answer.neighbour, answer.first_bit)), answer.first_bit - time_doubt());
    Frame frame{.source = self_, .destination = answer.neighbour, .body = {number(FrameKind::clock)}};
    frame.body.insert(frame.body.end(), statement.begin(), statement.end());
    return frame;
}

}  // namespace punctual::mesh
