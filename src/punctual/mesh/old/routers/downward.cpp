#include "punctual/mesh/old/routers/downward.hpp"

#include "punctual/mesh/old/routers/path.hpp"

namespace punctual::mesh::old::downward {
namespace {

/// What a spare command must have left for the shortest way.
constexpr double hop_ms = 4;
constexpr double crowded_hop_ms = 4.5;
constexpr double last_hop_ms = 1.5;
/// An offer stands for seconds, and a fade costs a command far more than a failed try.
constexpr double outage_weight = 10;
constexpr double least_chance = 0.02;
/// The wait for free time grows as the square of the busy share, to which a frame's own length adds.
constexpr double busy_ms = 22;
constexpr double frame_share = 0.3;
/// Of that toll, only this is time: a try takes whichever way is free first.
constexpr double waited_share = 0.3;
/// Each hop also takes air from others.
constexpr double hop_toll_ms = 2;
/// Only commands measure a way down. So an offer that keeps them away could not be corrected, if it did not lapse.
constexpr Duration measure_life = 5s;

struct Choice {
    const Way* way = nullptr;
    double chance = 1;
};

/// What a relay's appointments cost a command that comes to it, and again when it leaves.
double toll_ms(const Way& way) {
    const double busy = way.next->busy_share();
    return busy_ms * busy * (busy + frame_share);
}

double leaving_ms(const Way& way) { return way.advert.rank == 0 ? 0 : toll_ms(way); }

template <class Chance, class Wait>
Choice cheapest(const Outlook& outlook, Chance chance_of, Wait wait_ms) {
    Choice best;
    double least = std::numeric_limits<double>::max();
    for (const Way& way : outlook.ways) {
        const double chance = chance_of(way.next->link);
        const double cost = cost_beyond(way) + cost_of_hop(chance) + wait_ms(way) + leaving_ms(way);
        if (cost < least) std::tie(best, least) = std::pair(Choice{&way, std::max(chance, least_chance)}, cost);
    }
    return best;
}

/// The best way in the long run, whatever fades there are now.
Choice usual_choice(const Outlook& outlook) {
    return cheapest(
        outlook,
        [](const LinkEstimate& link) { return link.hoped_free_chance() / (1 + outage_weight * link.outage()); },
        toll_ms);
}

/// A command goes round a fade, so for its time one counts as no more than it is.
double fair_chance(const Way& way) {
    const LinkEstimate& link = way.next->link;
    return std::max(link.hoped_free_chance() / (1 + link.outage()), least_chance);
}

}  // namespace

Duration bound_from(const Way& way) {
    const Duration measured = gamma_bound(measured_beyond(way), forwarding_q);
    return way.age <= measure_life ? measured : std::min(measured, gamma_bound(usual_beyond(way), forwarding_q));
}

const Way* choose(const Outlook& outlook, const Queued& item, bool crowded) {
    const int hops = std::ranges::min(outlook.ways, {}, [](const Way& way) { return way.advert.hops; }).advert.hops;
    const double least_ms = hops * (crowded ? crowded_hop_ms : hop_ms) + last_hop_ms;
    if (item.message.is_spare() && item.message.expires - outlook.now < from_ms(least_ms)) return nullptr;
    return cheapest(
               outlook, [&](const LinkEstimate& link) { return link.chance(outlook.now); },
               [](const Way& way) { return to_ms(way.wait); })
        .way;
}

RouterState summarise(const Outlook& outlook) {
    const Choice usual = usual_choice(outlook);
    const double tolls_ms = toll_ms(*usual.way) + leaving_ms(*usual.way);
    const LinkEstimate& link = usual.way->next->link;
    const double wait_ms = waited_share * tolls_ms;
    // The wait is taken to be uniform.
    const Moments delay = until_success({link.try_ms(), link.try_variance()}, fair_chance(*usual.way)) +
                          Moments{wait_ms, wait_ms * wait_ms / 3} + measured_beyond(*usual.way).moments;
    return encode(delay.mean, cost_through(*usual.way, usual.chance) + tolls_ms + hop_toll_ms,
                  std::sqrt(delay.variance));
}

PathReport forecast(const Outlook& outlook, const FlowSpec& flow) {
    const Choice usual = usual_choice(outlook);
    const Delay delay = delay_through(*usual.way, fair_chance(*usual.way), mean_beyond(*usual.way), flow.payload_bytes);
    return {.bound = gamma_bound(delay, flow.q), .chebyshev_bound = chebyshev_bound(delay.moments, flow.q)};
}

}  // namespace punctual::mesh::old::downward
