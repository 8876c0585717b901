#include "punctual/mesh/old/access/backlogs.hpp"

namespace punctual::mesh::old {
namespace {

constexpr Duration memory = 500ms;
/// Usual readings, with merged tags.
constexpr double frameful = 13;
/// Until then, a window may still be waiting for its frame.
constexpr int under_way_ticks = 3;

}  // namespace

void Backlogs::on_frame(Instant now, Address relay, std::size_t messages) {
    std::erase_if(relays_, [&](const Relay& some) { return now - some.heard_at > 2 * memory; });
    auto known = std::ranges::find(relays_, relay, &Relay::address);
    if (known == relays_.end()) known = relays_.insert(known, {relay, FadingRate(memory), now});
    known->messages.add(now, static_cast<double>(messages));
    known->heard_at = now;
}

double Backlogs::waiting(Instant at, Address relay) const {
    const auto known = std::ranges::find(relays_, relay, &Relay::address);
    return known == relays_.end() ? 0 : known->messages.at(known->heard_at) * to_ms(at - known->heard_at);
}

Ticks Backlogs::dispensable(Instant now, std::span<const Bookings::Booking> bookings) const {
    Ticks ticks = 0;
    Ticks cheapest = 0;
    double least = std::numeric_limits<double>::max();
    for (const Bookings::Booking& booking : bookings) {
        // Its child would take the loss for a refusal.
        if (!booking.kept) continue;
        Ticks starts = 0;
        for (const Bookings::Booking& own : bookings)
            starts |= own.child == booking.child ? Ticks{1} << own.stretch.start : 0;
        const std::int64_t lost = clock_.next(booking.stretch.start, now - under_way_ticks * clock_.tick());
        const std::int64_t next = lost + 1 + distance_to(starts, booking.stretch.start + 1);
        const double left = waiting(clock_.instant(static_cast<double>(next)), booking.child);
        if (left < frameful) ticks |= ticks_of(booking.stretch);
        if (left < least) std::tie(cheapest, least) = std::pair(ticks_of(booking.stretch), left);
    }
    return ticks | cheapest;
}

}  // namespace punctual::mesh::old
