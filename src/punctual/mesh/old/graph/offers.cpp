#include "punctual/mesh/old/graph/offers.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <utility>

namespace punctual::mesh::old {
namespace {

constexpr Duration shortest_gap = 1s;
constexpr Duration longest_gap = 60s;
/// A round can take twenty frames. Back to back, they would leave the node deaf for a command's whole life.
constexpr Duration frame_spacing = 20ms;
/// News waits a little for more, since one link often carries many routes.
constexpr Duration urgent_news_wait = 40ms;
constexpr Duration good_news_wait = 1s;
constexpr Duration shortest_news_gap = 200ms;
/// A wider corridor gives commands more ways round a fade, and costs more offers.
constexpr Rank corridor_slack = 24;
static_assert(corridor_slack <= most_slack);
/// Commands seldom take a way that is further than this from the best.
constexpr int usual_stray = 4;
constexpr double relay_targets = 3;
/// Further out than this a corridor would take in a whole cell, so it is a single path. These are the backbone's hops,
/// which for a valve are often many more than its commands take.
constexpr int farthest_corridor_hops = 16;
constexpr double valve_targets = 4;
/// Each change of target sets off offers all the way up.
constexpr double loyalty_ranks = 2;
/// Between rounds, a neighbour must be this much better than all that have the offers to set off another.
constexpr double gain_to_retarget = 14;
/// What a neighbour would count for more if all its time were appointments.
constexpr double busy_ranks = 12;
/// Each frame beyond these few that a node has tried lately puts off its next round. Otherwise a crowd would make
/// costs change, and the news of that would make the crowd.
constexpr double free_frames = 10;
constexpr Duration wait_per_frame = 250ms;
constexpr Duration longest_weariness = 30s;
/// News that a valve can or can't be reached waits no longer than this for it.
constexpr Duration vital_weariness = 500ms;
/// One that sends commands this way keeps its offers, or it would go on choosing by costs that are ever older.
constexpr double commander_ranks = 8;
constexpr Duration commander_memory = 5s;
/// If it misses two routine rounds, the way that is in use goes stale. So a round that it misses is repeated.
constexpr Duration commanders_gap = 8s;
constexpr double tolerated_ranks = 3;
constexpr int most_tries = 4;
/// The margin of frames heard from a parent rests on about this many.
constexpr double inward_samples = 3;
constexpr double solid_outage = 0.01;
constexpr double sound_margin_db = 6.5;
constexpr std::uint32_t past_last_flow = 0x10000;

double outage_towards_here(const Neighbour& neighbour) {
    return std::max(outage_of(neighbour.inward_margin_db, inward_samples), neighbour.link.outage() / 4);
}

}  // namespace

Offers::Offers(Neighbours& neighbours, Uplinks& uplinks, Downlinks& downlinks, Random& random, Summarise summarise)
    : neighbours_(neighbours),
      uplinks_(uplinks),
      downlinks_(downlinks),
      random_(random),
      summarise_(std::move(summarise)) {}

void Offers::hurry(Instant now) {
    gap_ = shortest_gap;
    repeat(now);
}

void Offers::on_uprooted(Instant now) {
    frames_ = FadingRate(frame_memory);
    hurry(now);
}

void Offers::repeat(Instant now) {
    repeats_ = true;
    due_ = std::min(due_, std::max(now, began_ + shortest_gap + weariness()) + random_.between(20ms, 150ms));
}

void Offers::on_restart(Instant now, Address neighbour) {
    if (std::ranges::find(targets_, neighbour, &Target::address) != targets_.end()) hurry(now);
}

void Offers::check_parent(Instant now) {
    if (targets_.empty() || due_ == never) return;
    double best = no_rank;
    double best_told = 2 * no_rank;
    for (const Neighbour& neighbour : neighbours_.all()) {
        const std::optional<double> cost = cost_of_target(now, neighbour);
        if (!cost) continue;
        best = std::min(best, *cost);
        const auto target = std::ranges::find(targets_, neighbour.address, &Target::address);
        if (target != targets_.end() && !target->former) best_told = std::min(best_told, *cost);
    }
    if (gap_ > 2 * shortest_gap && best_told > best + gain_to_retarget) repeat(now);
}

void Offers::check_changes(Instant now) {
    const Downlinks::News news = uplinks_.attached() ? downlinks_.mark_changes(now) : Downlinks::News::none;
    if (news == Downlinks::News::none) return;
    const Duration wait = news == Downlinks::News::cheaper ? good_news_wait : urgent_news_wait;
    const Duration rest = news == Downlinks::News::vital ? std::min(weariness(), vital_weariness) : weariness();
    news_due_ = std::min(news_due_, std::max(now + random_.between(wait / 3, wait), ended_ + shortest_news_gap + rest));
}

void Offers::check_expectation(Instant now, Address sender, FlowId flow, Rank expected) {
    const Downlinks::Route* route = downlinks_.find(flow);
    if (route != nullptr && route->own) return;
    const Ways ways = route != nullptr ? downlinks_.ways_to_offer(now, *route, sender) : Ways();
    if (ways.empty() || rank_through(ways.front()) > expected + tolerated_ranks) {
        correction_ = {.to = sender, .flow = flow, .due = now + random_.between(30ms, 60ms)};
    }
}

Few<Address, Offers::target_places> Offers::likely_commanders() const {
    int slack = 0;
    for (const Downlinks::Route& route : downlinks_.routes()) {
        if (route.own) slack = corridor_slack;
        for (const Downlinks::Hop& hop : route.hops) slack = std::max<int>(slack, hop.slack);
    }
    Few<Address, target_places> found;
    for (const Target& target : targets_) {
        if (!target.former && corridor_slack - slack + target.stray <= usual_stray) found.push_back(target.address);
    }
    return found;
}

Neighbour* Offers::fill_correction(Instant now, Packet& packet) {
    if (now < correction_.due) return nullptr;
    correction_.due = never;
    Neighbour* to = neighbours_.likeliest(now, correction_.to);
    if (to == nullptr) return nullptr;
    const Downlinks::Route* route = downlinks_.find(correction_.flow);
    const Ways ways = route != nullptr ? downlinks_.ways_to_offer(now, *route, correction_.to) : Ways();
    packet.offers.push_back({.flow = correction_.flow, .advert = summarise_(now, ways)});
    return to;
}

Duration Offers::weariness() const {
    if (ended_ == Instant::min()) return {};
    const double frames = to_ms(frame_memory) * frames_.at(ended_);
    return std::min(scaled(wait_per_frame, std::max(0.0, frames - free_frames)), longest_weariness);
}

std::optional<double> Offers::cost_of_target(Instant now, const Neighbour& neighbour) const {
    const bool is_valve = downlinks_.has_own();
    // A valve's own offer can't come back to it, so it may go to any neighbour.
    const int highest = uplinks_.rank() + (is_valve ? rank_per_hop / 2 : 0);
    if (neighbour.advert.rank > highest || !uplinks_.is_usable(neighbour) || (!is_valve && neighbour.child_until > now))
        return std::nullopt;
    const bool commands = neighbour.commanded_at > now - commander_memory;
    const double busy = neighbour.advert.rank == 0 ? 0 : neighbour.busy_share();
    return neighbour.advert.rank + rank_cost(outage_towards_here(neighbour)) + busy_ranks * busy -
           (commands ? commander_ranks : 0);
}

void Offers::choose_targets(Instant now) {
    const bool is_valve = downlinks_.has_own();
    boost::container::small_vector<std::pair<double, Address>, 32> candidates;
    for (const Neighbour& neighbour : neighbours_.all()) {
        const std::optional<double> cost = cost_of_target(now, neighbour);
        if (!cost) continue;
        const auto last = std::ranges::find(targets_, neighbour.address, &Target::address);
        const bool had_last = last != targets_.end() && !last->former;
        candidates.emplace_back(*cost - (had_last ? loyalty_ranks : 0), neighbour.address);
    }
    std::ranges::sort(candidates);
    // Weak links to low ranks must not take every place: the second is for a sound link, unless the first has one.
    const auto sound = std::ranges::find_if(candidates, [&](const auto& candidate) {
        const Neighbour& neighbour = *neighbours_.find(candidate.second);
        return (neighbour.inward_margin_db + neighbour.link.margin_db()) / 2 >= sound_margin_db;
    });
    if (sound != candidates.end() && sound - candidates.begin() > 1)
        std::rotate(candidates.begin() + 1, sound, sound + 1);
    targets_.clear();
    const double most_targets = uplinks_.hops() > farthest_corridor_hops ? 1 : is_valve ? valve_targets : relay_targets;
    for (const auto& [rank, address] : candidates) {
        if (static_cast<double>(targets_.size()) >= most_targets) break;
        if (std::ranges::find(targets_, address, &Target::address) != targets_.end()) continue;
        targets_.push_back({address, static_cast<Rank>(std::lround(rank - candidates.front().first))});
    }
    first_may_fade_ =
        !targets_.empty() && (outage_towards_here(*neighbours_.find(targets_.front().address)) > solid_outage ||
                              sound != candidates.begin());
}

void Offers::add_former_targets() {
    for (const Downlinks::Route& route : downlinks_.routes()) {
        for (const auto holders = route.holders; const Address holder : holders) {
            if (std::ranges::find(targets_, holder, &Target::address) != targets_.end()) continue;
            if (neighbours_.find(holder) == nullptr) {
                downlinks_.set_holder(route.flow, holder, false);
            } else if (targets_.size() < targets_.capacity()) {
                targets_.push_back({.address = holder, .former = true});
            }
        }
    }
}

std::optional<RouteOffer> Offers::make_offer(Instant now, const Downlinks::Route& route,
                                             const Neighbour& parent) const {
    const Target& target = targets_[target_];
    const Ways ways = downlinks_.ways_to_offer(now, route, target.address);
    const Downlinks::Hop own{.slack = corridor_slack};
    const Downlinks::Hop& hop = ways.empty() ? own : Downlinks::hop_of(route, ways.front());
    // Without a limit, nodes of one rank would keep a dead route alive by offering it round a circle.
    const int level_steps = !route.own && parent.advert.rank >= uplinks_.rank() ? hop.level_steps + 1 : 0;
    if (!route.own && (ways.empty() || level_steps > most_level_steps)) {
        if (std::ranges::find(route.holders, target.address) == route.holders.end()) return std::nullopt;
        const Ways left = downlinks_.ways(now, route, target.address);
        return RouteOffer{.flow = route.flow, .advert = summarise_(now, left), .last = true};
    }
    // A valve keeps a second way in, however dear, and so does a relay whose first may fade.
    const bool in_corridor = hop.slack >= target.stray || (target_ == 1 && (route.own || first_may_fade_));
    if (target.former || !in_corridor || (!route.own && parent.advert.rank > uplinks_.rank())) return std::nullopt;
    return RouteOffer{.flow = route.flow,
                      .advert = route.own ? Advert{.rank = 0} : summarise_(now, ways),
                      .slack = static_cast<Rank>(std::max(0, hop.slack - target.stray)),
                      .level_steps = static_cast<std::uint8_t>(level_steps)};
}

void Offers::begin_round(Instant now) {
    only_news_ = now < due_ && !targets_.empty();
    downlinks_.begin_round(now, !only_news_);
    target_ = 0;
    from_flow_ = 0;
    tried_ = heard_ = false;
    if (only_news_) return;
    choose_targets(now);
    add_former_targets();
    repeats_ = missed_by_commander_ = false;
    began_ = now;
}

void Offers::next_target(Instant now) {
    from_flow_ = 0;
    failures_ = 0;
    if (++target_ < targets_.size()) return;
    ended_ = now;
    const bool more_news = std::ranges::any_of(downlinks_.routes(), &Downlinks::Route::changed);
    news_due_ = more_news ? now + shortest_news_gap + weariness() : never;
    // Its routes count as told, and nobody has them.
    if (std::exchange(tried_, false) && !heard_) repeat(now);
    if (only_news_) return;
    const Duration longest = repeats_ ? shortest_gap : missed_by_commander_ ? commanders_gap : longest_gap;
    const Duration gap = std::max(std::min(gap_, longest), weariness());
    due_ = now + random_.between(gap * 3 / 4, gap);
    gap_ = std::clamp(3 * gap_, shortest_gap, longest_gap);
}

Neighbour* Offers::fill(Instant now, Packet& packet) {
    if (downlinks_.routes().empty() || !uplinks_.attached()) {
        targets_.clear();
        due_ = news_due_ = never;
        return nullptr;
    }
    if (target_ >= targets_.size()) begin_round(now);
    for (; target_ < targets_.size(); next_target(now)) {
        const Target& target = targets_[target_];
        Neighbour* parent = neighbours_.likeliest(now, target.address);
        if (parent == nullptr) continue;
        ending_.clear();
        sent_until_flow_ = past_last_flow;
        for (const Downlinks::Route& route : downlinks_.routes()) {
            if (number(route.flow) < from_flow_ || !route.in_round) continue;
            if (packet.offers.size() == most_offers) {
                sent_until_flow_ = number(route.flow);
                break;
            }
            const std::optional<RouteOffer> offer = make_offer(now, route, *parent);
            if (!offer) continue;
            packet.offers.push_back(*offer);
            offer->last ? ending_.push_back(route.flow) : downlinks_.set_holder(route.flow, target.address, true);
        }
        if (packet.offers.empty()) continue;
        const auto reach = [](const RouteOffer& offer) { return offer.last ? most_slack : offer.slack; };
        const int slack = reach(std::ranges::min(packet.offers, {}, reach)) + target.stray;
        for (const Target& peer : targets_) {
            const Neighbour* other = neighbours_.find(peer.address);
            if (&peer != &target && !peer.former && !target.former && peer.stray <= slack && other != nullptr &&
                other->advert.rank > 0)
                packet.peers.push_back(peer.address);
        }
        return parent;
    }
    if (targets_.empty()) next_target(now);
    return nullptr;
}

void Offers::on_try(Instant now, bool acknowledged) {
    frames_.add(now, 1);
    tried_ = true;
    heard_ |= acknowledged;
    rests_until_ = now + random_.between(frame_spacing / 2, frame_spacing);
    if (!acknowledged && ++failures_ < most_tries) return;
    if (!acknowledged) {
        neighbours_.for_each(targets_[target_].address, [&](const Neighbour& deaf) {
            missed_by_commander_ |= deaf.commanded_at > now - longest_gap;
        });
    }
    for (const FlowId flow : std::exchange(ending_, {})) downlinks_.set_holder(flow, targets_[target_].address, false);
    if (acknowledged && sent_until_flow_ != past_last_flow) {
        from_flow_ = sent_until_flow_;
        return;
    }
    next_target(now);
}

}  // namespace punctual::mesh::old
