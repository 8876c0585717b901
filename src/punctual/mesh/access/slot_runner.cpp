#include "punctual/mesh/access/slot_runner.hpp"

namespace punctual::mesh {
namespace {

/// For a crystal's error over the turn, and the rounding of instants.
constexpr Duration order_margin = 8us;

Instant first_bit(const Booking& booking) { return booking.slot.first_bit; }

}  // namespace

Duration SlotRunner::lead() const { return timing_.turn + order_margin + lateness_.allowance(); }

void SlotRunner::clear() {
    for (Radio& radio : radios_) radio.bookings.clear();
}

Instant SlotRunner::free_from(Instant now, std::size_t radio) const {
    return std::max(now + lead() + 1us, radios_.at(radio).free_from);
}

Instant SlotRunner::end_of(const Slot& slot) const {
    return slot.first_bit + timing_.frame_time(slot.body_bytes) + timing_.turn + timing_.ack_time(0) +
           timing_.interframe;
}

std::optional<SlotRunner::Due> SlotRunner::take_due(Instant now, std::size_t index) {
    Radio& radio = radios_.at(index);
    const auto first = std::ranges::min_element(radio.bookings, {}, first_bit);
    if (first == radio.bookings.end() || now < first_bit(*first) - lead()) return std::nullopt;
    const Booking booking = *first;
    radio.bookings.erase(first);
    const Instant at = booking.slot.first_bit;
    const bool yields = std::ranges::any_of(radio.bookings, [&](const Booking& other) {
        // The plan keeps clear windows off appointments, to the tick.
        const bool planned_apart = other.claim == Booking::Claim::appointment && !booking.slot.preempts;
        return other.claim > booking.claim && !planned_apart && first_bit(other) < end_of(booking.slot);
    });
    const bool may_go = !yields && at >= radio.free_from && now <= at - timing_.turn;
    // A host that is always woken on time has found its radio busy for another user.
    if (may_go && std::exchange(radio.refused, never) != never && lateness_.wakes_late()) {
        lateness_.on_missed_order();
    } else if (may_go) {
        lateness_.on_timely_order();
    }
    return Due{booking, may_go};
}

Instant SlotRunner::next_wakeup() const {
    Instant first = never;
    for (const Radio& radio : radios_) {
        for (const Booking& booking : radio.bookings) first = std::min(first, first_bit(booking) - lead());
    }
    return first;
}

Instant SlotRunner::first_booked(std::size_t radio, Booking::Claim claim) const {
    Instant first = never;
    for (const Booking& booking : radios_.at(radio).bookings) {
        if (booking.claim >= claim) first = std::min(first, first_bit(booking));
    }
    return first;
}

std::optional<Instant> SlotRunner::booked_until(std::size_t radio, Instant from, Instant until) const {
    for (const Booking& booking : radios_.at(radio).bookings) {
        const Slot& slot = booking.slot;
        if (booking.claim == Booking::Claim::poll) continue;
        if (!slot.appointed && from < end_of(slot) && until + timing_.interframe > slot.first_bit) return end_of(slot);
    }
    return std::nullopt;
}

void SlotRunner::on_wakeup(Instant now, Duration late) {
    lateness_.on_wakeup(late);
    lateness_.forget(now - std::exchange(woken_at_, now).value_or(now));
}

void SlotRunner::on_taken(std::size_t radio, Instant until) {
    radios_.at(radio).free_from = std::max(radios_.at(radio).free_from, until);
}

void SlotRunner::on_received(std::size_t radio, Instant until) {
    on_taken(radio, until);
    radios_[radio].acknowledged = until;
    excuse_refusal(radios_[radio]);
}

void SlotRunner::on_too_late(std::size_t radio, Instant first_bit) {
    radios_.at(radio).refused = first_bit;
    excuse_refusal(radios_[radio]);
}

/// The host may hear of the frame before the refusal, or after it.
void SlotRunner::excuse_refusal(Radio& radio) const {
    if (radio.refused < radio.acknowledged + timing_.interframe &&
        radio.refused > radio.acknowledged - timing_.frame_time(max_body_bytes))
        radio.refused = never;
}

}  // namespace punctual::mesh
