#include "punctual/mesh/access/bookings.hpp"

namespace punctual::mesh {
namespace {

/// A window is open from this long before its appointment until a little longer after, since a late frame may follow
/// one that overran.
constexpr double early_ticks = 0.25;
constexpr double window_ticks = 0.75;
/// A child comes at least every 16 cycles, and to a new appointment at once.
constexpr int life_cycles = 48;
constexpr int first_life_cycles = 10;
/// A device keeps one run free, for its leaves, for commands and for its own chores.
constexpr int least_free_run = 9;
/// In ticks of waiting: what it costs to leave a gap on both sides, and the least gain that is worth a move.
constexpr double loose_cost = 4;
constexpr int least_gain = 8;
/// Two appointments of one child do most for its delay when they are far apart.
constexpr double spread_worth = 0.4;

}  // namespace

Bookings::Bookings(Calendar& calendar, std::size_t radio, Stretch gap, bool whole, Random& random)
    : calendar_(calendar), radio_(radio), reserved_(ticks_of(gap)), random_(random) {
    for (int tick = gap.length; whole && tick + longest_appointment <= ticks_per_cycle; tick += longest_appointment)
        whole_starts_ |= Ticks{1} << wrapped(gap.start + tick);
}

bool Bookings::has(Address child) const { return std::ranges::count(bookings_, child, &Booking::child) > 0; }

Bookings::Booking* Bookings::on_frame(Instant now, const Reception& reception, const Upkeep& upkeep) {
    if (bookings_.empty()) return nullptr;
    const CycleClock& clock = calendar_.clock();
    const std::int64_t position = std::llround(clock.position(reception.started_at));
    const auto booking = std::ranges::find_if(bookings_, [&](const Booking& some) {
        return some.child == reception.frame.source && some.stretch.start == position % ticks_per_cycle;
    });
    if (booking == bookings_.end()) return nullptr;
    booking->kept = true;
    booking->served = position;
    booking->expires = now + life_cycles * clock.cycle();
    booking->ask = upkeep.ask;
    calendar_.page(radio_).done_until = clock.instant(static_cast<double>(position + booking->stretch.length));
    if (upkeep.retune && !taken_during(booking->stretch, upkeep.retune->odd)[upkeep.retune->channel - first_channel])
        booking->channels.at(upkeep.retune->odd ? 1 : 0) = upkeep.retune->channel;
    if (upkeep.length) booking->stretch.length = std::min(booking->stretch.length, *upkeep.length);
    const bool ended = booking->stretch.length == 0;
    if (ended) bookings_.erase(booking);
    if (upkeep.retune || upkeep.length) write_page();
    return ended ? nullptr : &*booking;
}

ChannelSet Bookings::taken_during(Stretch stretch, std::optional<bool> odd) const {
    ChannelSet taken = barred_;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        if ((calendar_.used_by_others(radio_, static_cast<Channel>(first_channel + bit), odd) & ticks_of(stretch)) != 0)
            taken.set(bit);
    }
    return taken;
}

/// How long what comes then waits for this node's own next appointment.
int Bookings::wait_after(Stretch stretch, int lead) const {
    const Ticks sends = calendar_.page(radio_).sends;
    return sends == 0 ? 0 : distance_to(sends & ~std::rotl(sends, 1), stretch.start + stretch.length + lead);
}

bool Bookings::leaves_room(Ticks wanted) const {
    return reserved_ != 0 || starts_of_runs(~(calendar_.busy(radio_) | wanted), least_free_run) != 0;
}

std::optional<Stretch> Bookings::place(Address child, Ticks free, int length, int lead) {
    const Ticks occupied = calendar_.busy(radio_) | reserved_;
    Ticks others = 0;
    for (const Booking& booking : bookings_) others |= booking.child == child ? ticks_of(booking.stretch) : 0;
    std::optional<Stretch> best;
    double least = 0;
    const Ticks allowed = whole_starts_ != 0 ? whole_starts_ : ~Ticks{0};
    for (Ticks starts = starts_of_runs(free & ~occupied, length) & allowed; starts != 0; starts &= starts - 1) {
        const Stretch stretch{static_cast<std::uint8_t>(std::countr_zero(starts)), static_cast<std::uint8_t>(length)};
        const Ticks ticks = ticks_of(stretch);
        if (!leaves_room(ticks)) continue;
        const bool snug = ((std::rotl(ticks, 1) | std::rotr(ticks, 1 + lead)) & occupied) != 0;
        // A gateway has no wait to mind, and a gap that is too short for another child is lost to it.
        const double loose = calendar_.page(radio_).sends == 0 ? 4 * loose_cost : loose_cost;
        const int apart =
            std::min(distance_to(others, stretch.start + length), std::countl_zero(std::rotr(others, stretch.start)));
        const double cost = wait_after(stretch, lead) + (snug ? 0 : loose) - spread_worth * apart + random_.uniform();
        if (!best || cost < least) {
            best = stretch;
            least = cost;
        }
    }
    return best;
}

Stretch Bookings::book(Instant now, Address child, const Request& request, int lead) {
    // The child has not heard of this one, and asks again.
    const auto unheard =
        std::ranges::find_if(bookings_, [&](const Booking& some) { return some.child == child && !some.kept; });
    if (unheard != bookings_.end()) bookings_.erase(unheard);
    write_page();
    const int shortest = whole_starts_ != 0 ? longest_appointment : shortest_appointment;
    const int length = std::clamp<int>(request.length, shortest, longest_appointment);
    const auto old = std::ranges::find_if(
        bookings_, [&](const Booking& some) { return some.child == child && some.stretch.start == request.replaces; });
    std::optional<Stretch> placed;
    if (old == bookings_.end()) {
        for (int ticks = length; !placed && ticks >= shortest; --ticks)
            placed = place(child, request.free, ticks, lead);
        if (!placed) return {};
    } else if (length > old->stretch.length) {
        const Stretch longer{old->stretch.start, static_cast<std::uint8_t>(length)};
        const Ticks more = ticks_of(longer) & ~ticks_of(old->stretch);
        if ((more & (calendar_.busy(radio_) | reserved_ | ~request.free)) == 0 && leaves_room(more) &&
            !taken_during(longer, false)[old->channels[0] - first_channel] &&
            !taken_during(longer, true)[old->channels[1] - first_channel]) {
            old->stretch = longer;
            write_page();
            return longer;
        }
        placed = place(child, request.free, length, lead);
    } else {
        placed = place(child, request.free, length, lead);
        if (placed && wait_after(*placed, lead) + least_gain > wait_after(old->stretch, lead)) placed.reset();
    }
    if (!placed) return old->stretch;
    const Channel channel = taken_during(*placed)[request.channel - first_channel] ? home_ : request.channel;
    bookings_.push_back({.child = child,
                         .stretch = *placed,
                         .channels = {channel, channel},
                         .expires = now + first_life_cycles * calendar_.clock().cycle()});
    write_page();
    return *placed;
}

void Bookings::describe(Stretch stretch, std::optional<bool> odd, int lead, Answer& answer) const {
    answer.appointment = stretch;
    if (stretch.length == 0) return;
    answer.taken = taken_during(stretch, odd);
    answer.wait = static_cast<std::uint8_t>(wait_after(stretch, lead));
}

void Bookings::keep_answer(std::uint8_t start, const Answer& answer) {
    for (Booking& booking : bookings_) {
        if (booking.stretch.start == start) booking.answer = answer;
    }
}

void Bookings::evict(Instant now, Ticks needed) {
    const auto goes = [&](const Booking& booking) {
        return now > booking.expires || (ticks_of(booking.stretch) & needed) != 0;
    };
    if (std::erase_if(bookings_, goes) > 0) write_page();
}

void Bookings::write_page() {
    Calendar::Page& page = calendar_.page(radio_);
    page.receives = 0;
    page.on_channel = {};
    for (const Booking& booking : bookings_) {
        page.receives |= ticks_of(booking.stretch);
        for (const std::size_t odd : {0, 1})
            page.on_channel.at(odd).at(booking.channels.at(odd) - first_channel) |= ticks_of(booking.stretch);
    }
    order_at_ = Instant::min();
}

Instant Bookings::order_windows(Instant now, Duration lead, Radio& radio) {
    if (bookings_.empty()) return never;
    const CycleClock& clock = calendar_.clock();
    while (now >= order_at_) {
        Booking* first = nullptr;
        std::int64_t position = 0;
        for (Booking& booking : bookings_) {
            std::int64_t next = clock.next(booking.stretch.start, now + clock.tick() / 2);
            if (next <= booking.ordered) next += ticks_per_cycle;
            if (first == nullptr || next < position) std::tie(first, position) = std::pair(&booking, next);
        }
        const Instant from = clock.instant(static_cast<double>(position) - early_ticks);
        Instant& oldest = *std::ranges::min_element(windows_);
        // The frame of the cycle before may yet change this window's channel.
        order_at_ = std::max(oldest, from - (ticks_per_cycle - 2 * longest_appointment) * clock.tick());
        order_by_ = std::max(order_at_, from - lead);
        if (now < order_at_) break;
        radio.open_window({.channel = first->channels.at(is_odd_cycle(position) ? 1 : 0),
                           .from = from,
                           .length = scaled(clock.tick(), window_ticks)});
        first->ordered = position;
        oldest = from;
    }
    return order_by_;
}

std::pair<const Bookings::Booking*, std::int64_t> Bookings::upcoming(Instant now) const {
    const CycleClock& clock = calendar_.clock();
    const auto present = static_cast<std::int64_t>(clock.position(now));
    std::pair<const Booking*, std::int64_t> first;
    for (const Booking& booking : bookings_) {
        std::int64_t position = present - wrapped(static_cast<int>(present % ticks_per_cycle) - booking.stretch.start);
        // Its frame has ended two ticks before it does.
        if (position == booking.served || present >= position + booking.stretch.length - 1) position += ticks_per_cycle;
        if (first.first == nullptr || position < first.second) first = {&booking, position};
    }
    return first;
}

}  // namespace punctual::mesh
