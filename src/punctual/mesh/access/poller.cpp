#include "punctual/mesh/access/poller.hpp"

#include "punctual/mesh/access/polled_span.hpp"

namespace punctual::mesh {
namespace {

/// A shorter answer would hold hardly one message.
constexpr std::size_t least_answer_bytes = 32;
constexpr int most_tries_in_a_span = 3;
/// A child that leaves so many polls in a row unanswered is polled only once in `cycles_per_silent_poll`.
constexpr int polls_to_silence = 3 * most_tries_in_a_span;
constexpr int cycles_per_silent_poll = 3;
/// With less, a child whose every channel has failed would always lose to its siblings' later turns.
constexpr float least_chance = 0.25F;
constexpr float poll_learning_rate = 1.0F / 4;
/// A channel that is shunned is never measured, so each answer on another forgives it a little.
constexpr float poll_forgiving_rate = 1.0F / 32;

/// Commands could otherwise take all the time, and leave none for their own receipts. With one span, a skid's valves
/// lost 0.03.
constexpr int spans_to_starve = 2;
/// Of a child that has not answered in its last span.
constexpr double overdue_need = 2;
/// Of a further poll in a span, by `Leftover`.
constexpr std::array leftover_needs{0.0, 0.15, 0.6, 1.0};
/// What an answer is worth whatever its room, where a full frame's room is worth 1. Most are not full.
constexpr double worth_of_any_answer = 0.2;
/// A poll that leaves the radio idle for so many ticks is worth half.
constexpr double halving_idle_ticks = 25;
/// An answer is cut by up to so many ticks, if the next poll can then take an earlier turn.
constexpr int most_trimmed_ticks = 3;

/// From an answer's last bit until its receiver can send: the acknowledgement, a turn each way, and rounding.
Duration answer_tail(const Timing& timing) { return 2 * timing.turn + timing.ack_time(0) + timing.tick / 16; }

}  // namespace

void Poller::set_plan(const NodePlan& plan) {
    children_.clear();
    for (const IncomingAppointment& incoming : plan.incoming) {
        const auto link = std::ranges::find(plan.links, incoming.child, &Link::neighbour);
        if (!incoming.is_polled() || link == plan.links.end()) continue;
        Child& child = children_.emplace_back(Child{incoming.child, span_of(incoming)});
        std::ranges::copy_if(link->windows, std::back_inserter(child.windows),
                             [&](const FarWindow& window) { return child.span.holds(window.start); });
    }
}

Instant Poller::span_start(const Child& child, Instant within) const {
    const Timing& timing = clock_.timing;
    return clock_.next(static_cast<Tick>(child.span.start), within - timing.cycle() + timing.tick).first_bit;
}

double Poller::need(const Child& child, Instant first_bit) const {
    const Duration cycle = clock_.timing.cycle();
    const Instant start = span_start(child, first_bit) - clock_.timing.tick;
    if (child.unanswered >= polls_to_silence)
        return child.polled_at < start - (cycles_per_silent_poll - 1) * cycle ? 1 : 0;
    if (child.polled_at >= start && child.tries >= most_tries_in_a_span) return 0;
    if (child.answered_at < start) return child.answered_at < start - cycle ? overdue_need : 1;
    return leftover_needs.at(number(child.left));
}

Poller::Offer Poller::offer(const Child& child, const FarWindow& window, Instant first_bit, Poll::Form form,
                            std::size_t body_bytes, Limits limits) const {
    const Timing& timing = clock_.timing;
    const Instant start = span_start(child, first_bit);
    const Instant span_end = start + child.span.length * timing.tick;
    const bool is_starved =
        child.unanswered < polls_to_silence && child.polled_at < start - timing.tick - spans_to_starve * timing.cycle();
    const Instant until = std::min({span_end, limits.firm, is_starved ? never : limits.for_commands});
    const Duration overhead = answer_delay(timing, form, body_bytes) + timing.frame_time(0) + answer_tail(timing);
    const Duration full = overhead + timing.frame_time(max_body_bytes) - timing.frame_time(0);
    Duration length = std::min(until - first_bit, full);
    if (const Duration over = length % (poll_ticks * timing.tick); over < most_trimmed_ticks * timing.tick)
        length -= over;
    const std::int64_t room = (length - overhead) / timing.byte;
    if (room < static_cast<std::int64_t>(least_answer_bytes)) return {};
    const std::size_t bytes = static_cast<std::size_t>(room) / Poll::answer_unit * Poll::answer_unit;

    const double chance = window.channel.success * std::max(1 - child.failure[window.channel.channel], least_chance);
    const double fill = static_cast<double>(bytes) / max_body_bytes;
    // A span that ends sooner has fewer turns left.
    const double haste = 2 - to_ms(span_end - first_bit) / to_ms(timing.cycle());
    return {need(child, first_bit) * chance * (worth_of_any_answer + fill) * haste,
            {child.address, {bytes, form}, window.channel, first_bit, first_bit + length, is_starved}};
}

std::optional<Poller::Exchange> Poller::choose(Instant from, Limits limits) const {
    Offer best;
    for (const Child& child : children_) {
        for (const FarWindow& window : child.windows) {
            const Instant first_bit = clock_.next(window.start, from).first_bit;
            Offer next = offer(child, window, first_bit, Poll::Form::bare, Poll::bytes, limits);
            const double idle = to_ms(first_bit - from) / to_ms(clock_.timing.tick) / halving_idle_ticks;
            next.worth /= 1 + idle * idle;
            if (next.worth > best.worth) best = next;
        }
    }
    return best.worth > 0 ? std::optional(best.exchange) : std::nullopt;
}

std::optional<Poller::Exchange> Poller::choose_rider(const Transmission& carrier, Poll::Form form,
                                                     Limits limits) const {
    const std::size_t body_bytes = carrier.frame.body.size() + Poll::bytes;
    if (body_bytes > max_body_bytes) return std::nullopt;
    const Instant first_bit = carrier.at.value();
    const Duration rounding = clock_.timing.tick / 2;
    Offer best;
    for (const Child& child : children_) {
        for (const FarWindow& window : child.windows) {
            const bool is_open = window.channel.channel == carrier.channel &&
                                 clock_.next(window.start, first_bit - rounding).first_bit <= first_bit + rounding;
            if (!is_open) continue;
            if (const Offer next = offer(child, window, first_bit, form, body_bytes, limits); next.worth > best.worth)
                best = next;
        }
    }
    return best.worth > 0 ? std::optional(best.exchange) : std::nullopt;
}

void Poller::on_sent(const Exchange& exchange) {
    Child& child = *std::ranges::find(children_, exchange.child, &Child::address);
    const bool is_same_span = child.polled_at >= span_start(child, exchange.first_bit) - clock_.timing.tick;
    child.tries = is_same_span ? child.tries + 1 : 1;
    child.unanswered = std::min(child.unanswered + 1, polls_to_silence);
    child.polled_at = exchange.first_bit;
    float& failure = child.failure[exchange.channel.channel];
    failure += poll_learning_rate * (1 - failure);
    awaited_ = child.address;
    busy_until_ = exchange.end;
}

bool Poller::on_frame(const Reception& reception, Leftover left) {
    const auto child = std::ranges::find(children_, reception.frame.source, &Child::address);
    if (child == children_.end() || child->unanswered == 0) return false;
    child->tries = child->unanswered = 0;
    child->answered_at = reception.started_at;
    child->left = left;
    child->failure[reception.channel] = std::max(child->failure[reception.channel] - poll_learning_rate, 0.0F);
    // Denormal numbers are slow.
    for (float& failure : child->failure.values) failure = failure > 1e-3F ? failure * (1 - poll_forgiving_rate) : 0;
    // A late host may have sent the next poll by now.
    if (awaited_ != child->address) return false;
    busy_until_ = Instant::min();
    return true;
}

}  // namespace punctual::mesh
