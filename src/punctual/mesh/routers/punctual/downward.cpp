#include "punctual/mesh/routers/punctual/downward.hpp"

#include "punctual/mesh/knob.hpp"
#include "punctual/mesh/routers/punctual/path.hpp"

namespace punctual::mesh::downward {
namespace {

/// A command is given up when its time left is under this share of the quickest path's.
constexpr double hopeless_share = 0.7;
constexpr double hop_ms = 4;
constexpr double crowded_hop_ms = 7;
constexpr double last_hop_ms = 1.5;
/// An offer stands for seconds, and a fade costs a command far more than a failed try.
constexpr double outage_weight = 6;
constexpr double least_chance = 0.02;

struct Choice {
    const Way* way = nullptr;
    double chance = 1;
};

template <class Chance>
Choice cheapest(const Outlook& outlook, Chance chance_of) {
    Choice best;
    double least = std::numeric_limits<double>::max();
    for (const Way& way : outlook.ways) {
        const double chance = chance_of(way.next->link);
        const double cost = cost_beyond(way) + cost_of_hop(chance) + KNOB(DWAIT, 1.0) * to_ms(way.wait);
        if (cost < least) std::tie(best, least) = std::pair(Choice{&way, std::max(chance, least_chance)}, cost);
    }
    return best;
}

/// The best way in the long run, whatever fades there are now.
Choice usual_choice(const Outlook& outlook) {
    return cheapest(outlook, [](const LinkEstimate& link) { return link.hoped_free_chance() / (1 + outage_weight * link.outage()); });
}

}  // namespace

const Way* choose(const Outlook& outlook, const Queued& item, bool crowded) {
    const bool spare = item.message.is_spare();
    // The mean of a way down is weighted against fades, and says little of how quick it can be.
    const int hops = std::ranges::min(outlook.ways, {}, [](const Way& way) { return way.advert.hops; }).advert.hops;
    const double least_ms = hops * (!spare ? hopeless_share * hop_ms : crowded ? crowded_hop_ms : hop_ms) + last_hop_ms;
    if (item.message.expires - outlook.now < from_ms(least_ms)) return nullptr;
    return cheapest(outlook, [&](const LinkEstimate& link) { return link.chance(outlook.now); }).way;
}

RouterState summarise(const Outlook& outlook) {
    const Choice usual = usual_choice(outlook);
    return encode(mean_through(*usual.way, usual.chance) + KNOB(DBUSY, 20.4) * outlook.place.busy * (outlook.place.busy + 0.3));
}

PathReport forecast(const Outlook& outlook, const FlowSpec& flow) {
    const Choice usual = usual_choice(outlook);
    const Delay delay = delay_through(*usual.way, usual.chance, flow.payload_bytes);
    return {.bound = gamma_bound(delay, flow.q), .chebyshev_bound = chebyshev_bound(delay.moments, flow.q)};
}

}  // namespace punctual::mesh::downward
