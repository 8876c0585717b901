#include "punctual/mesh/old/graph/downlinks.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace punctual::mesh::old {
namespace {

/// An offer that has not been repeated for this long is not passed on, and serves only as a detour.
constexpr Duration fresh_time = 124s;
/// It is kept until all that was built on it has gone stale too, or those above would send into a dead end.
constexpr Duration offer_life = 280s;
/// A way that has had its last offer serves as a detour while others take over. The further from the valve, the sooner
/// it goes, again so that none leads into a dead end.
constexpr Duration last_offer_life = 12s;
constexpr Duration last_life_per_hop = 1s;
/// A way is given up only after this long, because winning it back takes an offer.
constexpr Duration longest_fade = 5s;

/// A route's cost may move this far before the parents are told.
constexpr int tolerated_rise = 3;
constexpr int tolerated_fall = 4;

constexpr Duration shun_time = 1500ms;
constexpr Duration return_memory = 10s;
constexpr Duration need_time = 2500ms;

bool is_fresh(Instant now, const Downlinks::Hop& hop) { return now - hop.offered_at <= fresh_time; }

/// Makes stale all that rests on an offer by `sender`.
void retire(Instant now, Downlinks::Route& route, Address sender) {
    for (Downlinks::Hop& hop : route.hops) {
        const Duration life = last_offer_life - hop.advert.hops * last_life_per_hop;
        if (hop.offered_by == sender) hop.offered_at = std::min(hop.offered_at, now + life - offer_life);
    }
}

}  // namespace

double rank_through(const Way& way) { return way.advert.rank + rank_cost(way.next->link); }

const Downlinks::Route* Downlinks::find(FlowId flow) const {
    const auto found = std::ranges::lower_bound(routes_, flow, {}, &Route::flow);
    return found != routes_.end() && found->flow == flow ? &*found : nullptr;
}

Downlinks::Route* Downlinks::edit(FlowId flow) {
    const Route* route = find(flow);
    return route == nullptr ? nullptr : &routes_[static_cast<std::size_t>(route - routes_.data())];
}

Downlinks::Route& Downlinks::add(FlowId flow) {
    if (Route* route = edit(flow)) return *route;
    // Routes are most of a relay's memory, so their table must not double past its limit.
    if (routes_.size() == routes_.capacity()) {
        routes_.reserve(std::max(std::min(2 * routes_.size(), capacity_), routes_.size() + 1));
    }
    return *routes_.insert(std::ranges::lower_bound(routes_, flow, {}, &Route::flow), {.flow = flow});
}

void Downlinks::set_own(FlowId flow, bool own) {
    Route& route = add(flow);
    route.own = own;
    route.hops.clear();
    has_own_ = std::ranges::any_of(routes_, &Route::own);
}

void Downlinks::add_hop(Instant now, Route& route, const Hop& hop) {
    if (neighbours_.find(hop.next) == nullptr) return;
    if (const auto old = std::ranges::find(route.hops, hop.next, &Hop::next); old != route.hops.end()) {
        const bool better =
            old->sideways && (hop.advert.rank <= old->advert.rank || now - old->offered_at > fresh_time / 2);
        if (!hop.sideways || better || !is_fresh(now, *old)) *old = hop;
        return;
    }
    if (route.hops.size() < route.hops.capacity()) {
        route.hops.push_back(hop);
        return;
    }
    const auto cost = [&](const Hop& some) {
        const Neighbour* next = neighbours_.find(some.next);
        if (next == nullptr || next->link.failed_for() > longest_fade) return 2.0 * no_rank;
        return some.advert.rank + rank_cost(next->link) + (is_fresh(now, some) ? 0 : 2 * rank_per_hop);
    };
    Hop& worst = *std::ranges::max_element(route.hops, {}, cost);
    if (cost(hop) < cost(worst)) worst = hop;
}

void Downlinks::on_offers(Instant now, Address from, const Packet& packet) {
    for (const RouteOffer& offer : packet.offers) {
        const bool withdrawn = offer.advert.rank == no_rank;
        const bool only_corrects = offer.last || !packet.hello;
        if (find(offer.flow) == nullptr && (withdrawn || only_corrects || routes_.size() >= capacity_)) continue;
        Route& route = add(offer.flow);
        if (route.own) continue;
        if (withdrawn || offer.last) retire(now, route, from);
        if (withdrawn) {
            const auto gone =
                std::remove_if(route.hops.begin(), route.hops.end(), [&](const Hop& hop) { return hop.next == from; });
            route.hops.erase(gone, route.hops.end());
        } else if (only_corrects) {
            const auto hop = std::ranges::find(route.hops, from, &Hop::next);
            if (hop != route.hops.end()) hop->advert = offer.advert;
        } else {
            // Returned commands and corrections may have told the parents of its end, before any round could.
            if (rank_to_offer(now, route) == no_rank) route.told = no_rank;
            add_hop(now, route,
                    {.next = from,
                     .offered_by = from,
                     .advert = offer.advert,
                     .slack = offer.slack,
                     .level_steps = offer.level_steps,
                     .offered_at = now});
            Advert further = offer.advert;
            further.rank = static_cast<Rank>(std::min(further.rank + rank_per_hop + 1, no_rank - 1));
            for (const Address peer : packet.peers) {
                add_hop(now, route,
                        {.next = peer, .offered_by = from, .advert = further, .sideways = true, .offered_at = now});
            }
        }
    }
}

void Downlinks::on_restart(Instant now, Address neighbour) {
    for (Route& route : routes_) retire(now, route, neighbour);
}

void Downlinks::set_holder(FlowId flow, Address parent, bool holds) {
    Route* route = edit(flow);
    if (route == nullptr) return;
    auto& holders = route->holders;
    holders.erase(std::remove(holders.begin(), holders.end(), parent), holders.end());
    if (!holds) return;
    if (holders.size() == holders.capacity()) holders.erase(holders.begin());
    holders.push_back(parent);
}

Rank Downlinks::rank_to_offer(Instant now, const Route& route) const {
    if (route.own) return 0;
    const Ways found = ways_to_offer(now, route, broadcast);
    return found.empty() ? no_rank : static_cast<Rank>(std::min(rank_through(found.front()) + 0.5, no_rank - 1.0));
}

Downlinks::News Downlinks::mark_changes(Instant now) {
    News news = News::none;
    for (Route& route : routes_) {
        const Rank rank = rank_to_offer(now, route);
        if (route.own || (rank <= route.told + tolerated_rise && rank >= route.told - tolerated_fall)) continue;
        route.changed = true;
        const bool vital = rank == no_rank || route.told == no_rank;
        news = std::max(news, vital ? News::vital : rank > route.told ? News::dearer : News::cheaper);
    }
    return news;
}

void Downlinks::begin_round(Instant now, bool all) {
    for (Route& route : routes_) {
        route.in_round = std::exchange(route.changed, false) || all;
        if (route.in_round) route.told = rank_to_offer(now, route);
    }
}

void Downlinks::on_own_command(Instant now, FlowId flow, bool others_work) {
    Route* route = edit(flow);
    if (route == nullptr || (others_work && now < route->came_back_at + return_memory)) return;
    for (Hop& hop : route->hops) hop.visited = false;
}

bool Downlinks::on_command(Instant now, FlowId flow, Address from, const Packet& packet, bool seen) {
    Route* route = edit(flow);
    if (route == nullptr || route->own) return !seen;
    const bool was_returned = route->went_to == route->came_from;
    if (!packet.returned && (!seen || (was_returned && from == route->came_from))) {
        for (Hop& hop : route->hops) hop.visited = false;
        route->came_from = from;
        route->came_by_only_way = packet.only_way;
        route->went_to = broadcast;
        return true;
    }
    route->came_back_at = now;
    const auto hop = std::ranges::find(route->hops, packet.returned ? from : route->went_to, &Hop::next);
    const bool known = hop != route->hops.end();
    if (packet.returned) {
        // It may come back by another way than it went.
        const auto taken = std::ranges::find(route->hops, route->went_to, &Hop::next);
        if (taken != route->hops.end()) taken->visited = true;
        if (known && packet.expected_rank == no_way_left) {
            route->hops.erase(hop);
            return true;
        }
        if (known && packet.expected_rank == all_ways_failing) hop->shunned_until = now + shun_time;
    } else if (from == route->came_from || (known && hop->advert.rank == 0)) {
        return false;
    } else if (was_returned) {
        route->came_from = from;
    }
    // It may have gone round in a circle, or be a copy from a lost acknowledgement. So its way is not blamed, but
    // this command goes elsewhere.
    if (known) hop->visited = true;
    return true;
}

void Downlinks::shun(Instant now, FlowId flow, Address next) {
    Route* route = edit(flow);
    if (route == nullptr) return;
    const auto hop = std::ranges::find(route->hops, next, &Hop::next);
    if (hop != route->hops.end()) hop->shunned_until = now + shun_time;
}

void Downlinks::on_forwarded(FlowId flow, Address to) {
    if (Route* route = edit(flow)) route->went_to = to;
}

/// A relay's acknowledgement shows nothing of the rest of the way, and would keep a dead route circling.
void Downlinks::on_taken(Instant now, FlowId flow, Address by) {
    Route* route = edit(flow);
    if (route == nullptr) return;
    const auto hop = std::ranges::find(route->hops, by, &Hop::next);
    if (hop != route->hops.end() && hop->advert.rank == 0 && is_fresh(now, *hop)) hop->offered_at = now;
}

void Downlinks::tidy(Instant now) {
    for (Neighbour& neighbour : neighbours_.all()) neighbour.need = Need::spare_way_down;
    for (Route& route : routes_) {
        const auto old = std::remove_if(route.hops.begin(), route.hops.end(), [&](const Hop& hop) {
            return now - hop.offered_at > offer_life || neighbours_.find(hop.next) == nullptr;
        });
        route.hops.erase(old, route.hops.end());
        for (const Hop& hop : route.hops) {
            if (!hop.sideways && is_fresh(now, hop)) neighbours_.find(hop.next)->way_down_until = now + need_time;
        }
        const Ways found = ways(now, route);
        for (std::size_t place = 0; place < std::min<std::size_t>(found.size(), 2); ++place) {
            Neighbour& next = *found[place].next;
            next.need = std::max(next.need, place == 0 ? Need::best_way_down : Need::second_way_down);
            next.way_down_until = now + need_time;
        }
    }
    std::erase_if(routes_,
                  [](const Route& route) { return !route.own && route.hops.empty() && route.holders.empty(); });
}

Need Downlinks::need_for(Instant now, const Packet& packet) const {
    auto need = Need::none;
    for (const RouteOffer& offer : packet.offers) {
        if (offer.advert.rank == no_rank || offer.last) continue;
        const Route* route = find(offer.flow);
        // Its link is not known yet, so it counts as a fair one.
        const auto is_rival = [&](const Way& way) { return rank_through(way) <= offer.advert.rank + 2 * rank_per_hop; };
        const auto known =
            route == nullptr ? 0 : std::ranges::count_if(ways_to_offer(now, *route, broadcast), is_rival);
        need = std::max(need, known == 0   ? Need::best_way_down
                              : known == 1 ? Need::second_way_down
                                           : Need::spare_way_down);
    }
    return need;
}

Ways Downlinks::ways(Instant now, const Route& route, Address avoid) const {
    Ways found;
    for (const Hop& hop : route.hops) {
        Neighbour* next = hop.next == avoid ? nullptr : neighbours_.find(hop.next);
        if (next == nullptr || next->link.failed_for() > longest_fade) continue;
        const Way way{.next = next,
                      .advert = hop.advert,
                      .detour = hop.sideways || !is_fresh(now, hop) || hop.shunned_until > now,
                      .sideways = hop.sideways,
                      .shunned = hop.shunned_until > now,
                      .visited = hop.visited,
                      .age = now - hop.offered_at};
        const auto order = [](const Way& w) { return std::tuple(w.visited, w.shunned, w.detour, rank_through(w)); };
        found.insert(std::ranges::upper_bound(found, order(way), {}, order), way);
    }
    // A way that has sent a command back is still better than one that has no signal.
    const bool shuns =
        std::ranges::any_of(found, [&](const Way& way) { return !way.shunned && !way.visited && !way.is_faded(now); });
    const auto trouble = [&](const Way& way) { return std::pair(way.visited, shuns && way.shunned); };
    while (!found.empty() && trouble(found.back()) != trouble(found.front())) found.pop_back();
    for (Way& way : found) way.detour |= way.advert.rank >= rank_through(found.front());
    return found;
}

Ways Downlinks::ways_to_offer(Instant now, const Route& route, Address parent) const {
    Route fresh{.flow = route.flow};
    for (const Hop& hop : route.hops) {
        if (hop.sideways || !is_fresh(now, hop)) continue;
        fresh.hops.push_back(hop);
        fresh.hops.back().visited = false;
        fresh.hops.back().shunned_until = Instant::min();
    }
    return ways(now, fresh, parent);
}

const Downlinks::Hop& Downlinks::hop_of(const Route& route, const Way& way) {
    return *std::ranges::find(route.hops, way.next->address, &Hop::next);
}

}  // namespace punctual::mesh::old
