#include "punctual/mesh/old/access/bookings.hpp"

namespace punctual::mesh::old {
namespace {

/// A window is open from this long before a frame is due, and for this long.
constexpr double early_ticks = 0.25;
constexpr double window_ticks = 0.625;
/// From the end of the longest frame to the end of its appointment, less the error of two clocks.
constexpr double acknowledging_ticks = 1.4;
/// A child comes at least every ten cycles, and to a new appointment once its own children have made way.
constexpr int life_cycles = 24;
constexpr int first_life_cycles = 96;
/// One that is in the way for this long ends, whether its child has heard or not.
constexpr int patience_cycles = 72;
/// One that has nowhere to go for this long is recalled. Its child can then ask for the time that this node leaves.
constexpr int recall_cycles = 8;
constexpr Duration move_gap = 400ms;
constexpr Duration refusal_rest = 1s;
/// A move must save this many ticks of waiting for a full appointment's messages, or the like.
constexpr double least_worth = 3.5;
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

int Bookings::count(Address child) const {
    return static_cast<int>(std::ranges::count_if(
        bookings_, [&](const Booking& booking) { return booking.child == child && !booking.ordered_here; }));
}

Bookings::Booking* Bookings::on_frame(Instant now, const Reception& reception, const Upkeep& upkeep) {
    if (bookings_.empty()) return nullptr;
    const CycleClock& clock = calendar_.clock();
    const std::int64_t began = std::llround(clock.position(reception.started_at));
    const auto delay = [&](const Booking& some) {
        return wrapped(static_cast<int>(began % ticks_per_cycle) - some.stretch.start);
    };
    const auto booking = std::ranges::find_if(
        bookings_, [&](const Booking& some) { return some.child == reception.frame.source && delay(some) <= 2; });
    if (booking == bookings_.end()) return nullptr;
    const std::int64_t position = began - delay(*booking);
    booking->kept = true;
    booking->usual.add(clock.position(now) - static_cast<double>(position) + acknowledging_ticks);
    booking->served = position;
    booking->expires = now + life_cycles * clock.cycle();
    booking->ask = upkeep.ask;
    calendar_.page(radio_).done_until = clock.instant(static_cast<double>(position + booking->stretch.length));
    const Address child = booking->child;
    const Stretch stretch = booking->stretch;
    const std::optional<Stretch> moves_to = booking->moves_to;
    const bool moved = std::exchange(booking->ordered_here, false);
    for (Booking& some : bookings_) {
        if (upkeep.retune && !barred_[upkeep.retune->channel - first_channel] &&
            (some.stretch == stretch || some.stretch == moves_to))
            some.channels.at(number(upkeep.retune->berth)) = upkeep.retune->channel;
    }
    std::erase_if(bookings_, [&](const Booking& some) {
        return some.child == child && ((moved && some.moves_to == stretch) ||
                                       (upkeep.ends && (some.stretch == stretch || some.stretch == moves_to)));
    });
    upkeep.retune || upkeep.ends || moved ? write_page() : write_usual();
    return upkeep.ends ? nullptr : &*std::ranges::find(bookings_, stretch, &Booking::stretch);
}

ChannelSet Bookings::taken_during(Stretch stretch) const {
    ChannelSet taken = barred_;
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        if ((calendar_.used_by_others(radio_, static_cast<Channel>(first_channel + bit)) & ticks_of(stretch)) != 0)
            taken.set(bit);
    }
    return taken;
}

/// How long what comes then waits for this node's own next appointment.
int Bookings::wait_after(Stretch stretch, int lead) const {
    const Ticks departures = calendar_.page(radio_).departures;
    return departures == 0 ? 0 : distance_to(departures, stretch.start + stretch.length + lead);
}

Ticks Bookings::ticks_with(Address child, const Booking* except) const {
    Ticks ticks = 0;
    for (const Booking& booking : bookings_)
        ticks |= booking.child == child && &booking != except ? ticks_of(booking.stretch) : 0;
    return ticks;
}

std::optional<Stretch> Bookings::place(Ticks childs, Ticks free, int lead, Ticks freed) {
    const Calendar::Page& page = calendar_.page(radio_);
    const Ticks occupied = calendar_.busy(radio_) | reserved_;
    const bool in_slots = whole_starts_ == 0 && (page.departures & ~slot_starts) == 0;
    const Ticks allowed = in_slots ? slot_starts : whole_starts_ != 0 ? whole_starts_ : ~Ticks{0};
    const int shortest = allowed == ~Ticks{0} ? shortest_appointment : longest_appointment;
    std::optional<Stretch> best;
    double least = 0;
    for (int length = longest_appointment; !best && length >= shortest; --length) {
        for (Ticks starts = starts_of_runs(free & ~occupied, length) & allowed; starts != 0; starts &= starts - 1) {
            const Stretch stretch{static_cast<std::uint8_t>(std::countr_zero(starts)),
                                  static_cast<std::uint8_t>(length)};
            const Ticks ticks = ticks_of(stretch);
            if (reserved_ == 0 && starts_of_runs(~(occupied | ticks) | freed, least_free_run) == 0) continue;
            const bool snug = in_slots || ((std::rotl(ticks, 1) | std::rotr(ticks, 1 + lead)) & occupied) != 0;
            // A gateway has no wait to mind, and a gap that is too short for another child is lost to it.
            const double loose = page.sends == 0 ? 4 * loose_cost : loose_cost;
            const int apart = std::min(distance_to(childs, stretch.start + length),
                                       std::countl_zero(std::rotr(childs, stretch.start)));
            const double cost =
                wait_after(stretch, lead) + (snug ? 0 : loose) - spread_worth * apart + random_.uniform();
            if (!best || cost < least) std::tie(best, least) = std::pair(stretch, cost);
        }
    }
    return best;
}

std::optional<Stretch> Bookings::place_anew(const Booking& booking, int lead, Ticks freed) {
    const Ticks others = ticks_with(booking.child, &booking);
    return place(others, ~with_rests(others), lead, freed);
}

Stretch Bookings::book(Instant now, Address child, const Request& request, int lead, int most) {
    // The child has not heard of this one, and asks again.
    std::erase_if(bookings_,
                  [&](const Booking& some) { return some.child == child && !some.kept && !some.ordered_here; });
    write_page();
    const std::optional<Stretch> placed =
        count(child) < most ? place(ticks_with(child), request.free, lead, 0) : std::nullopt;
    // A child that lacks room needs the next free slot more than a shorter wait does.
    if (!placed && count(child) < most) may_move_at_ = now + refusal_rest;
    if (!placed) return {};
    const Channel channel = taken_during(*placed)[request.channel - first_channel] ? home_ : request.channel;
    bookings_.push_back({.child = child,
                         .stretch = *placed,
                         .channels = {channel, home_, home_},
                         .expires = now + first_life_cycles * calendar_.clock().cycle()});
    write_page();
    return *placed;
}

void Bookings::allow(Address child, double load, int most, int lead) {
    const int held = count(child);
    Booking* worst = nullptr;
    for (Booking& booking : bookings_) {
        if (booking.child != child || booking.ordered_here) continue;
        booking.recalled = false;
        booking.load = static_cast<float>(load / held);
        const auto nuisance = [&](const Booking& some) {
            return std::pair(some.in_the_way_since != never, wait_after(some.stretch, lead));
        };
        if (worst == nullptr || nuisance(booking) > nuisance(*worst)) worst = &booking;
    }
    if (held > most) worst->recalled = true;
}

void Bookings::move(Instant now, Booking& booking, Stretch to) {
    booking.moves_to = to;
    bookings_.push_back({.child = booking.child,
                         .stretch = to,
                         .channels = booking.channels,
                         .expires = now + 2 * first_life_cycles * calendar_.clock().cycle(),
                         .ordered_here = true,
                         .load = booking.load});
    write_page();
}

void Bookings::rearrange(Instant now, int lead) {
    const Ticks sends = calendar_.page(radio_).sends;
    bool settled = true;
    for (Booking& booking : bookings_) {
        const bool in_the_way = (ticks_of(booking.stretch) & sends) != 0;
        booking.in_the_way_since = in_the_way ? std::min(booking.in_the_way_since, now) : never;
        if (booking.in_the_way_since < now - patience_cycles * calendar_.clock().cycle())
            booking.expires = Instant::min();
        settled &= booking.kept && !booking.recalled && !in_the_way;
    }
    expire(now);
    for (Booking& booking : bookings_) {
        if (booking.in_the_way_since == never || booking.moves_to || !booking.kept || booking.recalled) continue;
        // The send that it makes way for may take the place of another, which leaves room for contention again.
        if (const auto to = place_anew(booking, lead, ~Ticks{0})) return move(now, booking, *to);
        booking.recalled = booking.in_the_way_since < now - recall_cycles * calendar_.clock().cycle();
    }
    if (settled && now >= may_move_at_) shorten_waits(now, lead);
}

/// Two change places by way of the free run: the lighter moves there first.
void Bookings::shorten_waits(Instant now, int lead) {
    may_move_at_ = now + move_gap;
    Booking* best = nullptr;
    Stretch best_place;
    double most = least_worth;
    for (Booking& booking : bookings_) {
        const std::optional<Stretch> to = place_anew(booking, lead, ticks_of(booking.stretch));
        if (!to || to->length < booking.stretch.length) continue;
        // A child with several has hardly a slot free, so its whole subtree would have to make way under load.
        if (count(booking.child) > 1) continue;
        const int wait = wait_after(booking.stretch, lead);
        const int gain = wait - wait_after(*to, lead);
        double worth = gain >= least_gain ? gain * booking.load : 0;
        for (const Booking& other : bookings_) {
            const int longer = wait_after(other.stretch, lead) - wait;
            const bool fits = (with_rests(ticks_with(other.child, &other)) & ticks_of(booking.stretch)) == 0;
            if (other.child != booking.child && longer >= least_gain && gain < least_gain && fits)
                worth = std::max(worth, longer * (other.load - booking.load) / 2.0);
        }
        if (worth > most) std::tie(best, best_place, most) = std::tuple(&booking, *to, worth);
    }
    if (best != nullptr) move(now, *best, best_place);
}

void Bookings::describe(Stretch stretch, int lead, Answer& answer) const {
    answer.appointment = stretch;
    if (stretch.length == 0) return;
    answer.taken = taken_during(stretch);
    answer.wait = static_cast<std::uint8_t>(wait_after(stretch, lead));
}

void Bookings::keep_answer(std::uint8_t start, const Answer& answer) {
    for (Booking& booking : bookings_) {
        if (booking.stretch.start == start) booking.answer = answer;
    }
}

void Bookings::expire(Instant now) {
    if (std::erase_if(bookings_, [&](const Booking& booking) { return now > booking.expires; }) == 0) return;
    for (Booking& booking : bookings_) {
        if (booking.moves_to && std::ranges::count(bookings_, *booking.moves_to, &Booking::stretch) == 0)
            booking.moves_to.reset();
        // Its child can no longer be ordered here, and comes at once or not at all.
        if (booking.ordered_here && std::ranges::count(bookings_, booking.stretch, &Booking::moves_to) == 0)
            booking.expires = std::min(booking.expires, now + life_cycles * calendar_.clock().cycle());
    }
    write_page();
}

void Bookings::clear() {
    bookings_.clear();
    write_page();
}

void Bookings::write_page() {
    Calendar::Page& page = calendar_.page(radio_);
    page.receives = 0;
    page.on_channel = {};
    for (const Booking& booking : bookings_) {
        page.receives |= ticks_of(booking.stretch);
        page.on_channel.at(booking.channels.front() - first_channel) |= ticks_of(booking.stretch);
    }
    write_usual();
    order_at_ = Instant::min();
}

void Bookings::write_usual() {
    Calendar::Page& page = calendar_.page(radio_);
    page.idle_receives = page.receives;
    for (const Booking& booking : bookings_) page.idle_receives &= ~booking.usual.of(booking.stretch);
}

Instant Bookings::order_windows(Instant now, Duration lead, Radio& radio) {
    if (bookings_.empty()) return never;
    const CycleClock& clock = calendar_.clock();
    for (;;) {
        if (spare_) {
            if (now < spare_->room_at) return std::max(spare_->room_at, opens_at_ - lead);
            if (now + clock.tick() / 2 < spare_->window.from) radio.open_window(spare_->window);
            spare_.reset();
        }
        if (now < order_at_) return order_by_;
        Booking* first = nullptr;
        std::int64_t position = 0;
        for (Booking& booking : bookings_) {
            std::int64_t next = clock.next(booking.stretch.start, now + clock.tick() / 2);
            if (next <= booking.ordered) next += ticks_per_cycle;
            if (first == nullptr || next < position) std::tie(first, position) = std::pair(&booking, next);
        }
        const Instant from = clock.instant(static_cast<double>(position) - early_ticks);
        // The frame of the cycle before may yet change this window's channel.
        order_at_ = std::max(opens_at_, from - (ticks_per_cycle - 2 * longest_appointment) * clock.tick());
        order_by_ = std::max(order_at_, from - lead);
        if (now < order_at_) return order_by_;
        const Duration length = scaled(clock.tick(), window_ticks);
        radio.open_window({.channel = first->channels.front(), .from = from, .length = length});
        const Channel spare = first->channels.at(number(spare_berth(position)));
        if ((calendar_.used_by_others(radio_, spare) & ticks_of(first->stretch)) == 0)
            spare_ = {{.channel = spare, .from = from + scaled(clock.tick(), spare_delay_ticks), .length = length},
                      ends_at_};
        first->ordered = position;
        opens_at_ = from;
        ends_at_ = clock.instant(static_cast<double>(position + first->stretch.length) - acknowledging_ticks);
    }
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

}  // namespace punctual::mesh::old
