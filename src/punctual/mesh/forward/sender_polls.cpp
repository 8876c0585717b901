#include "punctual/mesh/forward/sender.hpp"
#include "punctual/mesh/link/acknowledger.hpp"

// The sender's part in polls. A gateway fits its `Poller`'s exchanges between its commands, and a child answers.
namespace punctual::mesh {
namespace {

/// Time for a request for a window, and the parcel that follows it.
constexpr int pause_ticks = 80;

}  // namespace

void Sender::pause_polls(Instant now) {
    // Such frames are not yet known to be authentic, so they get at most one pause in a cycle.
    if (!poller_.has_children() || now < polls_paused_until_ + clock_.timing.cycle()) return;
    polls_paused_until_ = now + pause_ticks * clock_.timing.tick;
    must_plan_ = true;
}

Poller::Limits Sender::poll_limits(Instant now) const {
    Poller::Limits limits{runner_.first_booked(0, Booking::Claim::preempting), downward_.latest_start(now)};
    if (const ClockExchange::Answer* answer = clocks_.awaited(now, 0))
        limits.firm = std::min(limits.firm, answer->first_bit);
    if (limits.for_commands != never) limits.for_commands -= scaled(clock_.timing.tick, fitted_polls_.slack_in_hand);
    return limits;
}

void Sender::book_poll(Instant now) {
    if (!poller_.has_children() || tries_[0]) return;
    Poller::Limits limits = poll_limits(now);
    const Instant from = std::max(runner_.free_from(now, 0), polls_paused_until_);
    booked_poll_ = poller_.choose(from, limits);
    // Nothing wakes the node if an awaited answer fails to come, so the poll after it is booked now.
    if (!booked_poll_ && clocks_.awaited(now, 0) != nullptr) {
        limits.firm = runner_.first_booked(0, Booking::Claim::preempting);
        booked_poll_ = poller_.choose(std::max(from, clocks_.free_at(now, 0) + 2 * clock_.timing.turn), limits);
    }
    if (!booked_poll_) return;
    const Instant first_bit = booked_poll_->first_bit;
    const bool commands_can_wait =
        limits.for_commands != never &&
        limits.for_commands > first_bit + scaled(clock_.timing.tick, fitted_polls_.patient_slack);
    // Starved children and commands take turns.
    const bool goes_first = commands_can_wait || (booked_poll_->is_starved && !has_just_polled_);
    runner_.book({{.first_bit = first_bit, .body_bytes = Poll::bytes},
                  goes_first ? Booking::Claim::preempting : Booking::Claim::poll});
}

void Sender::send_poll(Instant now) {
    const Poller::Exchange& exchange = booked_poll_.value();
    Transmission transmission{.frame = {.source = self_, .destination = exchange.child},
                              .channel = exchange.channel.channel,
                              .power_dbm = static_cast<float>(exchange.channel.power_dbm),
                              .at = exchange.first_bit};
    begin_exchange(now, exchange, transmission.frame);
    tries_[0] = Try{{.first_bit = exchange.first_bit}};
    radios_.transmit(0, transmission, *this);
}

void Sender::add_poll(Instant now, const LinkState& link, Transmission& transmission) {
    has_just_polled_ = false;
    if (!poller_.has_children() || now < polls_paused_until_) return;
    const bool expects_news = may_answer_with_news(clock_, link, transmission.at.value());
    const std::optional<Poller::Exchange> exchange = poller_.choose_rider(
        transmission, expects_news ? Poll::Form::rides_before_news : Poll::Form::rides, poll_limits(now));
    if (!exchange) return;
    transmission.power_dbm = std::max(transmission.power_dbm, static_cast<float>(exchange->channel.power_dbm));
    begin_exchange(now, *exchange, transmission.frame);
}

void Sender::begin_exchange(Instant now, const Poller::Exchange& exchange, Frame& frame) {
    Poll poll = exchange.poll;
    poll.tag = guard_.poll_tag(poll, exchange.child, poll_turn(clock_, exchange.first_bit));
    put_poll(poll, frame);
    // The window is open for as long as a late child could begin its shortest answer.
    const Instant from = std::max(now, exchange.first_bit);
    const Instant last = exchange.end - clock_.timing.slot_ticks(0) * clock_.timing.tick;
    radios_[0].open_window({exchange.channel.channel, from, last - from});
    runner_.on_taken(0, exchange.end);
    poller_.on_sent(exchange);
    has_just_polled_ = true;
}

void Sender::hold_up_commands(Instant now) {
    if (poller_.busy_until() <= now) return;
    for (Queued& item : queue_.items()) {
        if (item.waits(Direction::down) && item.arrived == now) item.planned_arrival = poller_.busy_until();
    }
}

bool Sender::ends_exchange(const Reception& reception, Leftover left) {
    if (!poller_.on_frame(reception, left)) return false;
    runner_.on_released(0);
    reconsider();
    return true;
}

void Sender::on_poll(Instant now, const Reception& reception, const Poll& poll) {
    const std::optional<SlotClock::Turn> turn = span_.turn_of(reception);
    if (!turn || !guard_.is_polled_by(poll, reception.frame.source, poll_turn(clock_, reception.started_at))) return;
    span_.on_poll(reception, poll, ways_up_.appointment_slot(0, *turn), runner_.free_from(now, 0));
    must_plan_ = true;
}

/// A device can't tell a lost poll from one that was never sent, so a silent gateway counts as failed tries.
void Sender::watch_span(Instant now) {
    const std::optional<PolledSpan::Unpolled> unpolled = span_.run(now);
    if (!unpolled) return;
    const Slot slot = ways_up_.appointment_slot(0, unpolled->turn);
    upward_.on_missed(slot);
    must_plan_ = true;
    if (!unpolled->is_failure || tries_[0]) return;
    const Link& link = slot.link->plan;
    learn(now,
          {.slot = slot,
           .neighbour = link.neighbour,
           .channel = link.appointments.front().channels.front().channel,
           .is_probe = errands_.probes(slot.link)},
          {.outcome = TransmitResult::Outcome::no_ack}, false);
}

}  // namespace punctual::mesh
