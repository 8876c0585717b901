#include "punctual/mesh/routers/downward.hpp"

#include "punctual/mesh/routers/path.hpp"

namespace punctual::mesh::downward {
namespace {

/// A command is given up when its time left is under this share of the quickest path's.
constexpr double hopeless_share = 0.7;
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

const Way* choose(const Outlook& outlook, const Queued& item, bool crowded) {
    const bool spare = item.message.is_spare();
    // The mean of a way down says little of how quick it can be.
    const int hops = std::ranges::min(outlook.ways, {}, [](const Way& way) { return way.advert.hops; }).advert.hops;
    const double least_ms = hops * (!spare ? hopeless_share * hop_ms : crowded ? crowded_hop_ms : hop_ms) + last_hop_ms;
    if (item.message.expires - outlook.now < from_ms(least_ms)) return nullptr;
    return cheapest(
               outlook, [&](const LinkEstimate& link) { return link.chance(outlook.now); },
               [](const Way& way) { return to_ms(way.wait); })
        .way;
}

RouterState summarise(const Outlook& outlook) {
    const Choice usual = usual_choice(outlook);
    const double tolls_ms = toll_ms(*usual.way) + leaving_ms(*usual.way);
    return encode(mean_through(*usual.way, fair_chance(*usual.way)) + waited_share * tolls_ms,
                  cost_through(*usual.way, usual.chance) + tolls_ms + hop_toll_ms);
}

PathReport forecast(const Outlook& outlook, const FlowSpec& flow) {
    const Choice usual = usual_choice(outlook);
    const Delay delay = delay_through(*usual.way, fair_chance(*usual.way), mean_beyond(*usual.way), flow.payload_bytes);
    return {.bound = gamma_bound(delay, flow.q), .chebyshev_bound = chebyshev_bound(delay.moments, flow.q)};
}

}  // namespace punctual::mesh::downward
