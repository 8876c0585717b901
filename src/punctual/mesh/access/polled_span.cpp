#include "punctual/mesh/access/polled_span.hpp"

namespace punctual::mesh {

Duration answer_delay(const Timing& timing, Poll::Form form, std::size_t body_bytes) {
    // An answer to a bare poll begins within the window of the next poll's tick, and so does the answer to its question
    // for the gateway's clock, a cycle later.
    if (form == Poll::Form::bare) return poll_ticks * timing.tick;
    const Duration rounding = timing.tick / 4;
    const std::size_t ack_bytes = form == Poll::Form::rides_before_news ? long_ack_bytes : 0;
    return timing.frame_time(body_bytes) + timing.turn + timing.ack_time(ack_bytes) + rounding;
}

void PolledSpan::set_link(const LinkState* parent) {
    stop();
    link_ = parent != nullptr && parent->plan.appointments.front().is_polled() ? parent : nullptr;
}

void PolledSpan::stop() {
    answer_.reset();
    turn_.reset();
    ends_at_ = Instant::min();
}

const LinkChannel* PolledSpan::find(Channel channel) const {
    const auto found = std::ranges::find(appointment().channels, channel, &LinkChannel::channel);
    return found != appointment().channels.end() ? &*found : nullptr;
}

std::optional<SlotClock::Turn> PolledSpan::turn_of(const Reception& reception) const {
    if (link_ == nullptr || reception.frame.source != link_->plan.neighbour || find(reception.channel) == nullptr)
        return std::nullopt;
    const Duration tick = clock_.timing.tick;
    const SlotClock::Turn turn = clock_.next(appointment().start, reception.started_at - appointment().length * tick);
    const Instant opens = turn.first_bit - appointment().early * tick - clock_.timing.window_length();
    return reception.started_at >= opens ? std::optional(turn) : std::nullopt;
}

void PolledSpan::on_poll(const Reception& reception, const Poll& poll, Slot planned, Instant free_from) {
    const Timing& timing = clock_.timing;
    polled_in_ = planned.cycle;
    const Instant asked = reception.started_at + answer_delay(timing, poll.form, reception.frame.body.size());
    const Instant first_bit = std::max(asked, free_from);
    const Instant end = std::min(asked + timing.frame_time(poll.answer_bytes), planned.arrival);
    const std::int64_t bytes = (end - first_bit - timing.frame_time(0)) / timing.byte;
    if (bytes < static_cast<std::int64_t>(bytes_for(data_overhead_bits))) return;
    answer_ = planned;
    answer_->first_bit = first_bit;
    answer_->body_bytes = std::min(static_cast<std::size_t>(bytes), poll.answer_bytes);
    answer_->arrival = end;
    answer_->polled = {static_cast<std::uint8_t>(find(reception.channel) - appointment().channels.data()),
                       planned.arrival};
}

std::optional<PolledSpan::Unpolled> PolledSpan::run(Instant now) {
    if (now < next_wakeup()) return std::nullopt;
    const std::optional<SlotClock::Turn> ended = std::exchange(turn_, clock_.next(appointment().start, now));
    ends_at_ = turn_->first_bit + appointment().length * clock_.timing.tick;
    // The first span may have begun before the plan did.
    if (!ended) polled_in_ = turn_->cycle;
    if (!ended || polled_in_ >= ended->cycle) return std::nullopt;
    return Unpolled{*ended, polled_in_ < ended->cycle - 1};
}

}  // namespace punctual::mesh
