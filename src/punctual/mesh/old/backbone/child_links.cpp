#include "punctual/mesh/old/backbone/child_links.hpp"

namespace punctual::mesh::old {
namespace {

/// A child whose only chance is one gap in each cycle gets two.
constexpr int question_cycles = 2;
constexpr int giving_cycles = 6;
/// From the end of the longest frame in an appointment to the start of the next.
constexpr double least_gap_ticks = 1.5;

ChildLinks::Wanted::Form form_for(Upkeep::Ask ask) {
    using enum ChildLinks::Wanted::Form;
    return ask == Upkeep::Ask::nothing ? bare : ask == Upkeep::Ask::prospect ? prospect : answer;
}

}  // namespace

void ChildLinks::on_frame(Instant now, const Reception& reception, const Upkeep& upkeep, Duration lead, int most) {
    const Address child = reception.frame.source;
    const CycleClock& clock = calendar_.clock();
    Bookings::Booking* kept = bookings_.on_frame(now, reception, upkeep);
    const Stretch stretch = kept != nullptr ? kept->stretch : Stretch{};
    // An appointment that has been given is told until its child comes to it.
    const bool gives = question_.answer.appointment.length > 0 && now < question_.until;
    if (question_.child == child && (gives ? kept != nullptr : kept == nullptr && question_.loaded)) question_ = {};
    if (kept != nullptr && (kept->moves_to || kept->recalled) && upkeep.ask != Upkeep::Ask::nothing &&
        !upkeep.request) {
        kept->ask = Upkeep::Ask::answer;
        kept->answer = order_to_move(child, stretch.start, kept->recalled ? Stretch{} : *kept->moves_to);
        return;
    }
    Answer answer;
    if (upkeep.ask == Upkeep::Ask::answer && clock.name() != 0) {
        const int lead_ticks = static_cast<int>(lead / clock.tick());
        answer = {.cycle = clock.name(), .phase = clock.phase(reception.started_at)};
        bookings_.describe(upkeep.request ? bookings_.book(now, child, *upkeep.request, lead_ticks, most) : stretch,
                           lead_ticks, answer);
    }
    answer.ticket = ticket_of(child, reception.frame.sequence);
    if (kept != nullptr) {
        bookings_.keep_answer(stretch.start, answer);
    } else if (upkeep.ask == Upkeep::Ask::answer ? !gives || upkeep.request
                                                 : upkeep.ask == Upkeep::Ask::prospect && now >= question_.until) {
        const int cycles = answer.appointment.length > 0 ? giving_cycles : question_cycles;
        question_ = {child, upkeep.ask, answer, now + (cycles * ticks_per_cycle + longest_appointment) * clock.tick()};
    }
}

ChildLinks::Wanted ChildLinks::wanted(Instant now, Duration lead) {
    Instant until = never;
    if (const auto [booking, position] = bookings_.upcoming(now); booking != nullptr) {
        const CycleClock& clock = calendar_.clock();
        until = clock.instant(static_cast<double>(position)) - std::min(lead, scaled(clock.tick(), least_gap_ticks));
        if (now >= until) {
            until = clock.instant(static_cast<double>(position + booking->stretch.length - 1)) + 2us;
            // A child that has not heard of its appointment may have no other time to ask in.
            if (booking->kept || booking->ordered_here)
                return {form_for(booking->ask), booking->answer, until, booking->child};
        }
    }
    if (now >= question_.until) return {.until = until};
    question_.loaded = true;
    return {form_for(question_.ask), question_.answer, until};
}

}  // namespace punctual::mesh::old
