#include "punctual/mesh/old/routers/backbone/upward.hpp"

#include "punctual/mesh/old/backbone/parent_choice.hpp"
#include "punctual/mesh/old/routers/path.hpp"

namespace punctual::mesh::old::upward {
namespace {

/// A frame, from its order to its acknowledgement.
constexpr double try_ms = 3;
constexpr double queue_ms_per_message = 0.8;
/// The share of a path's mean delay that no luck saves.
constexpr double least_share = 0.4;
constexpr double quiet_utilisation = 0.3;
constexpr double quiet_chance = 0.9;
/// A message leaves its appointment to contend if the wait is this long, and would leave it less than this quantile of
/// the delay ahead. It must still have this share of the mean. A queue of so many cycles' room contends too.
constexpr double long_wait_ms = 9.5;
constexpr double spill_q = 0.88;
constexpr double spill_share = 0.8;
constexpr double backlog_cycles = 1.5;
/// A flow that sends no more often than this may contend with every message.
constexpr Duration spilling_pace = 300ms;
constexpr double crowded_utilisation = 0.5;
/// Under a parent as busy as that, a node contends for spare readings only after this long without any such try.
constexpr Duration spare_spill_gap = 800ms;
/// A frame's header, with the upkeep that it often has and its first message's form.
constexpr std::size_t header_bits = 150;
/// A gateway's disks and wire.
constexpr Moments wired_delay{3.5, 1};
/// The mean wait for a relay's only appointment.
constexpr double appointment_wait_ms = 16;
/// Holding leaves a message this quantile of the delay ahead, and a margin.
constexpr double holding_q = 0.99;
constexpr Duration holding_margin = 55ms;
/// What a try by contention costs: for each tick of its way's price, each expected try, each millisecond until the
/// neighbour is free, and a neighbour that is fully used.
constexpr double price_weight = 0.72;
constexpr double try_cost = 9.9;
constexpr double wait_cost = 0.24;
constexpr double busy_cost = 9.2;
/// And for a neighbour that is not the parent or is no nearer, and where no bound fits, for each millisecond by which
/// its own does not.
constexpr double stranger_cost = 5.1;
constexpr double detour_cost = 8.1;
constexpr double late_cost = 0.5;

Duration bound(Moments delay, double q) { return gamma_bound({delay, least_share * delay.mean}, q); }

double q_of(const Message& message) { return q_classes.at(message.q_class); }

Moments delay_by(const Outlook& outlook, const Way& way) {
    const Instant now = outlook.now;
    const Moments first = until_success({try_ms + to_ms(way.wait) / 2, 1}, std::max(way.next->link.chance(now), 0.02));
    return Moments{first.mean + to_ms(way.wait) / 2, first.variance} +
           wait_for_departure(way.next->prospect.departures, outlook.place.cycle) + delay_of(*way.next);
}

/// Of so many hops by contention, each try of which may wait so long, and then the gateways.
Moments contending(int hops, double most_wait_ms, double chance) {
    const Moments one_try{try_ms + most_wait_ms / 2, most_wait_ms * most_wait_ms / 12};
    return hops * until_success(one_try, chance) + wired_delay;
}

/// Of a message that leaves every appointment on its way. Each try may still wait for its ends to be free, and the hops
/// further on are taken to be like the first.
Moments delay_by_contention(const Neighbour& parent, Duration cycle) {
    const double most_wait_ms = std::max(long_wait_ms, parent.busy_share() * parent.busy_share() * to_ms(cycle));
    const double chance = std::max(parent.link.free_chance() * (1 - parent.link.outage()), 0.02);
    return contending(parent.advert.hops + 1, most_wait_ms, chance);
}

/// A try by contention goes to whichever radio of a gateway is best, though another is the parent.
bool is_gateway(const Way& way) { return !way.detour && way.advert.rank == 0; }

/// Where a neighbour has time to spare and tries succeed, a frame more harms nobody. The parent's own estimate may be
/// long out of date.
bool is_quiet(const Outlook& outlook) {
    // An estimate sinks to its first guess between tries, so a ration would never let it rise to quiet. Readings that
    // can't wait out a cycle go by what the tries have shown.
    const bool hurried = std::ranges::any_of(outlook.queue, [&](const Queued& item) {
        return item.from == broadcast && item.message.is_reading() &&
               item.message.expires - item.arrived < outlook.place.cycle;
    });
    const auto quiet = [&](const Neighbour& next) {
        return next.prospect.utilisation < quiet_utilisation &&
               (hurried ? next.link.hoped_free_chance() : next.link.free_chance()) > quiet_chance;
    };
    const Neighbour& parent = *outlook.place.parent;
    return quiet(parent) ||
           std::ranges::any_of(outlook.ways, [&](const Way& way) { return is_gateway(way) && quiet(*way.next); });
}

}  // namespace

bool should_spill(const Outlook& outlook) {
    const BackbonePlace& place = outlook.place;
    if (place.failing) return true;
    if (place.booked_out) return false;
    const bool quiet = is_quiet(outlook);
    if (outlook.now < outlook.may_spill_at && !quiet) return false;
    // A flow that is held out must be able to show that it could return, but only with tries that nobody else needs.
    const bool crowded = place.parent->prospect.utilisation >= crowded_utilisation;
    const bool has_spare_room = quiet || outlook.now >= outlook.spills_rested_at + (crowded ? spare_spill_gap : 0ms);
    const Duration least_wait = from_ms(quiet ? try_ms : long_wait_ms);
    const Duration first_wait = place.departure - outlook.now;
    std::size_t bits = 0;
    std::size_t ahead = 0;
    for (const Queued& item : outlook.queue) {
        const Message& message = item.message;
        if (message.goes_down()) continue;
        const std::size_t size = message_bits(message, &message);
        if (size + 20 > place.largest_bits) return true;
        if (!message.is_spare()) bits += size;
        ahead += size;
        // In a crowd there is always a backlog, which contending can't clear.
        const bool left_behind = header_bits + (has_spare_room ? ahead : size) > place.next_body_bits;
        const Duration wait = first_wait + (left_behind ? place.cycle : 0us);
        if (!(message.is_spare() ? has_spare_room || item.tries > 0 : message.has_deadline()) || wait <= least_wait)
            continue;
        const Duration left = message.expires - outlook.now;
        const Duration after_waiting = left - wait - from_ms(try_ms);
        if (after_waiting < from_ms(place.beyond.mean + 4 * std::sqrt(place.beyond.variance)) &&
            after_waiting < bound(place.beyond, spill_q) && to_ms(left) > spill_share * place.beyond.mean + try_ms)
            return true;
    }
    return first_wait > least_wait &&
           static_cast<double>(bits) > backlog_cycles * static_cast<double>(place.capacity_bits);
}

Duration time_needed(const Outlook& outlook) { return bound(outlook.place.delay, holding_q) + holding_margin; }

Duration bound_from(const Way& way) {
    const Neighbour& next = *way.next;
    const Moments told = delay_of(next);
    const int relays_beyond = next.advert.hops - 1;
    const bool quiet = next.prospected_at != Instant::min() && next.prospect.utilisation < quiet_utilisation;
    if (!quiet || relays_beyond <= 0) return bound(told, forwarding_q);
    // The delay that it tells includes waits for appointments, which a hurried message leaves where the air is quiet.
    Moments hurried = contending(next.advert.hops, try_ms, quiet_chance);
    hurried.mean = std::max(hurried.mean, told.mean - relays_beyond * appointment_wait_ms);
    return std::min(bound(told, forwarding_q), bound(hurried, forwarding_q));
}

Duration bound_by_hops(const Way& way) {
    return bound(contending(way.next->advert.hops, try_ms, quiet_chance), forwarding_q);
}

bool leads_on(const Outlook& outlook, const Way& way) {
    return way.next == outlook.place.parent || (!way.detour && price_of(way.advert) < outlook.place.price);
}

const Way* choose(const Outlook& outlook, const Queued& item) {
    const Message& message = item.message;
    const double left_ms = to_ms(message.expires - outlook.now);
    const bool timed = message.has_deadline() || message.is_spare();
    const Way* best = nullptr;
    double least = std::numeric_limits<double>::max();
    bool fits = false;
    for (const Way& way : outlook.ways) {
        const Neighbour& next = *way.next;
        const double price = price_of(way.advert);
        const bool is_parent = &next == outlook.place.parent;
        const bool no_nearer = way.detour || price >= outlook.place.price;
        const double busy = next.prospect.utilisation * next.prospect.utilisation;
        double cost = price_weight * price + try_cost / std::max(next.link.chance(outlook.now), 0.02) +
                      wait_cost * to_ms(way.wait) + busy_cost * busy * busy + (is_parent ? 0 : stranger_cost) +
                      (!is_parent && no_nearer ? detour_cost : 0) + (next.address == item.from ? 20 : 0);
        if (fits && cost >= least) continue;
        const double late_ms = timed ? to_ms(bound(delay_by(outlook, way), q_of(message))) - left_ms : 0;
        if (late_ms > 0) cost += late_cost * late_ms;
        // A dearer neighbour may be a descendant with old figures, or be keeping its time for commands.
        const bool serves = late_ms <= 0 && (is_parent || !no_nearer);
        if (serves == fits ? cost < least : serves) std::tie(best, least, fits) = std::tuple(&way, cost, serves);
    }
    return best;
}

RouterState summarise(const Outlook& outlook) {
    const BackbonePlace& place = outlook.place;
    const std::size_t ahead = outlook.queue.size() - std::ranges::count_if(outlook.queue, &Queued::yields);
    const std::size_t backlog = ahead - std::min(ahead, most_messages);
    const bool placed = place.parent != nullptr;
    const double mean = placed ? place.delay.mean : delay_by(outlook, outlook.ways.front()).mean;
    return {MeanCode::encode(mean + queue_ms_per_message * static_cast<double>(backlog)),
            PriceCode::encode(placed ? place.price : price_of(outlook.ways.front().advert) + 12)};
}

PathReport forecast(const Outlook& outlook, const FlowSpec& flow) {
    const Neighbour* parent = outlook.place.parent;
    Moments delay =
        parent != nullptr ? outlook.place.wait + outlook.place.delay : delay_by(outlook, outlook.ways.front());
    // The measured delay is mostly that of messages with time to wait for their appointments.
    const bool may_spill = parent != nullptr && outlook.now >= outlook.may_spill_at &&
                           outlook.offered.value_or(Offered{flow.period}).pace > spilling_pace;
    const auto contend_at = [&](const Neighbour& next) {
        if (bound(delay, flow.q) <= flow.deadline) return;
        delay = std::ranges::min(delay, delay_by_contention(next, outlook.place.cycle), {},
                                 [&](Moments m) { return bound(m, flow.q); });
    };
    if (may_spill) {
        contend_at(*parent);
        for (const Way& way : outlook.ways) {
            if (is_gateway(way)) contend_at(*way.next);
        }
    }
    return {.bound = bound(delay, flow.q), .chebyshev_bound = chebyshev_bound(delay, flow.q)};
}

}  // namespace punctual::mesh::old::upward
