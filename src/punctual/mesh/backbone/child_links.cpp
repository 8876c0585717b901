#include "punctual/mesh/backbone/child_links.hpp"

namespace punctual::mesh {
namespace {

/// A child whose only chance is one gap in each cycle gets two.
constexpr int question_cycles = 2;
/// From the end of the longest frame in an appointment to the start of the next.
constexpr double least_gap_ticks = 1.5;

ChildLinks::Wanted::Form form_for(Upkeep::Ask ask) {
    using enum ChildLinks::Wanted::Form;
    return ask == Upkeep::Ask::nothing ? bare : ask == Upkeep::Ask::prospect ? prospect : answer;
}

}  // namespace

void ChildLinks::on_frame(Instant now, const Reception& reception, const Upkeep& upkeep, Duration lead) {
    const Address child = reception.frame.source;
    const CycleClock& clock = calendar_.clock();
    const Bookings::Booking* kept = bookings_.on_frame(now, reception, upkeep);
    const Stretch stretch = kept != nullptr ? kept->stretch : Stretch{};
    if (kept == nullptr && question_.child == child && question_.loaded) question_ = {};
    Answer answer;
    if (upkeep.ask == Upkeep::Ask::answer && clock.name() != 0) {
        const int lead_ticks = static_cast<int>(lead / clock.tick());
        answer = {.cycle = clock.name(), .phase = clock.phase(reception.started_at)};
        bookings_.describe(upkeep.request ? bookings_.book(now, child, *upkeep.request, lead_ticks) : stretch,
                           upkeep.request ? std::nullopt : std::optional(is_odd(answer.phase)), lead_ticks, answer);
    }
    answer.ticket = ticket_of(child, reception.frame.sequence);
    if (kept != nullptr) {
        bookings_.keep_answer(stretch.start, answer);
    } else if (upkeep.ask == Upkeep::Ask::answer || (upkeep.ask == Upkeep::Ask::prospect && now >= question_.until)) {
        question_ = {child, upkeep.ask, answer,
                     now + (question_cycles * ticks_per_cycle + longest_appointment) * clock.tick()};
    }
}

ChildLinks::Wanted ChildLinks::wanted(Instant now, Duration lead) {
    Instant until = never;
    if (const auto [booking, position] = bookings_.upcoming(now); booking != nullptr) {
        const CycleClock& clock = calendar_.clock();
        until = clock.instant(static_cast<double>(position)) - std::min(lead, scaled(clock.tick(), least_gap_ticks));
        if (now >= until) {
            return {form_for(booking->ask), booking->answer,
                    clock.instant(static_cast<double>(position + booking->stretch.length - 1)) + 2us, booking->child};
        }
    }
    if (now >= question_.until) return {.until = until};
    question_.loaded = true;
    return {form_for(question_.ask), question_.answer, until};
}

}  // namespace punctual::mesh
