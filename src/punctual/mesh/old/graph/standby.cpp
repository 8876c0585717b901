#include "punctual/mesh/old/graph/standby.hpp"

namespace punctual::mesh::old {
namespace {

/// A link with this margin needs no survey, and no help to be found in a fade.
constexpr double solid_db = 6.5;
/// A weak link is surveyed if it may beat every solid way by so many ranks, and depended on if it does by so many.
constexpr double ranks_to_survey = 20;
constexpr double ranks_to_depend = 12;
/// A solid way may yet be told, and would spare the survey. A lonely node is less likely to hear of one.
constexpr Duration patience = 10s;
constexpr Duration lonely_patience = 2s;
/// A weak link takes time to set up when it is needed, and a change of neighbour takes a hello.
constexpr double weak_ranks = 10;
constexpr double change_ranks = 5;
/// Each visit that fails makes a link less hopeful by so many ranks, for a while.
constexpr int ranks_per_failure = 2;
/// The ranks of another cell rise and fall, and only a rise past this need be told.
constexpr double border_ranks = 2 * rank_per_hop;
/// A gain that is worth a sweep of beacons, unless it is under a quarter.
constexpr int news_ranks = 2 * rank_per_hop;
/// Better ways are told first, so that most nodes tell only one.
constexpr Duration wait_per_rank = 25ms;
constexpr Duration wait_spread = 600ms;
/// Time for a loss to be told all through a cluster.
constexpr Duration hold_time = 4s;
constexpr Duration place_time = 3s;
/// Few hear a node that has no more links than this of such a margin, so it tells its way again and again.
constexpr int few_good_links = 2;
constexpr double heard_db = 5.5;
constexpr Duration first_repeat_gap = 3s;
constexpr double repeat_growth = 1.05;
constexpr Duration longest_repeat_gap = 60s;
/// It also tells a neighbour whose way is worse by so much, which has probably not heard it.
constexpr double hint_ranks = 24;
/// A dearer way rests on a link that hardly ever works.
constexpr int hopeless_ranks = 120;
/// Listening out unasked costs the node's senders a try in four. Those who could help it have mostly called within this
/// time, and from then on it listens only for a moment in each `search_gap`.
constexpr Duration search_time = 2min;
constexpr Duration search_gap = 1min;
constexpr Duration hello_gap = 700ms;
constexpr int most_hellos = 12;

/// A link that has not been tried is known by one frame, which may have been lucky by this much.
constexpr double luck_db = 4;
/// A gateway is known by the best of its radios, each on one channel, and only by the frames that arrive.
constexpr double gateway_luck_db = 7;
/// A link that is nearly solid is used while it awaits its survey. To drop it would leave a whole cluster in a loop.
constexpr double likely_db = 4.5;

/// A frame's strength counts interference too. So a neighbour that has answered none of so many tries is taken to be
/// this faint, however loud it was.
constexpr int failures_of_the_mute = 3;
constexpr double mute_db = 1;

bool is_mute(const Neighbour& neighbour) {
    return neighbour.answered_at == Instant::min() && neighbour.visits.failures >= failures_of_the_mute;
}

double margin_db_of(const Neighbour& neighbour) {
    const LinkEstimate& link = neighbour.link;
    if (link.band().is_known()) return link.band().mean_db();
    if (is_mute(neighbour)) return mute_db;
    return std::min<double>(link.margin_db(), neighbour.inward_margin_db) - (link.samples() < 1 ? luck_db : 0);
}

bool is_solid(const Neighbour& neighbour) { return margin_db_of(neighbour) >= solid_db; }

/// A gateway can't be surveyed.
bool is_known(const Neighbour& neighbour) {
    return is_solid(neighbour) || neighbour.link.band().is_known() || neighbour.advert.rank == 0;
}

/// With the benefit of the doubt, until it is known.
double hoped_cost(const Neighbour& neighbour) {
    if (neighbour.advert.rank == 0) return band_cost(margin_db_of(neighbour) - gateway_luck_db);
    if (is_known(neighbour)) return band_cost(neighbour);
    const double heard = std::max<double>(neighbour.inward_margin_db, neighbour.link.margin_db());
    return band_cost((is_mute(neighbour) ? std::min(heard, likely_db) : heard) - 1) +
           ranks_per_failure * neighbour.visits.failures;
}

/// How a node with these two ways would do without `gateway`.
WayOut way_without(GatewayName gateway, const Advert& advert, WayOut way_out) {
    if (advert.pulse.gateway != 0 && !is_same_gateway(advert.pulse.gateway, gateway))
        return {advert.pulse.gateway, advert.rank};
    return is_same_gateway(way_out.gateway, gateway) ? WayOut{} : way_out;
}

}  // namespace

bool Standby::leads_out(const Neighbour& neighbour) const {
    return !is_same_gateway(neighbour.advert.pulse.gateway, own_.pulse.gateway);
}

WayOut Standby::way_by(Instant now, const Neighbour& neighbour) const {
    // A child's frames do not say that it has followed this node to another gateway.
    const bool follows = neighbour.child_until > now && neighbour.advert.rank > 0;
    return way_without(own_.pulse.gateway, follows ? Advert{} : neighbour.advert,
                       neighbour.way_out.via == self_ ? WayOut{} : neighbour.way_out);
}

/// Sets `way_` by the best link that is known, and has the most hopeful of the others surveyed.
Neighbour* Standby::choose(Instant now) {
    struct Choice {
        Neighbour* next = nullptr;
        double rank = no_rank - 1;
    } best, hope, solid;
    for (Neighbour& neighbour : neighbours_.all()) {
        const int beyond = way_by(now, neighbour).rank;
        const auto consider = [&](Choice& choice, double link) {
            const double rank = beyond + link + (is_solid(neighbour) ? 0 : weak_ranks) +
                                (neighbour.address == told_.via ? 0 : change_ranks);
            if (rank < choice.rank) choice = {&neighbour, rank};
        };
        if (is_known(neighbour) && neighbour.link.broken()) continue;
        // Those that are no nearer than the way was have probably lost as much, and are about to say so.
        if (now < held_until_ && neighbour.address != held_via_ && beyond >= held_rank_ && !leads_out(neighbour))
            continue;
        consider(is_known(neighbour) ? best : hope, hoped_cost(neighbour));
        if (!is_known(neighbour) && margin_db_of(neighbour) >= likely_db && !neighbour.link.broken())
            consider(best, band_cost(margin_db_of(neighbour) - 1));
        // A first survey may have been unlucky.
        if (const BandSamples& band = neighbour.link.band(); band.is_known() && !band.is_sure())
            consider(hope, band_cost(band.hoped_db()) + ranks_per_failure * neighbour.visits.failures);
        // One that is further out may lead back here.
        if (is_solid(neighbour) && beyond < told_.rank) consider(solid, hoped_cost(neighbour));
    }
    const double worth_a_survey = solid.next != nullptr ? ranks_to_survey : rank_per_hop;
    if (hope.rank + worth_a_survey >= best.rank) hope = {};
    const bool weak = hope.next != nullptr || (best.next != nullptr && !is_solid(*best.next));
    weak_since_ = weak ? std::min(weak_since_, now) : never;
    const bool lonely = is_lonely();
    for (Neighbour* wanted : {best.next, hope.next}) {
        if (wanted == nullptr) continue;
        wanted->way_out_until = now + place_time;
        if (is_solid(*wanted)) continue;
        if (now - weak_since_ <= (lonely ? lonely_patience : patience) && wanted->link.band().count() == 0) continue;
        const bool depends = lonely || solid.rank > best.rank + ranks_to_depend;
        survey_.want(now, *wanted, depends);
        if (depends && wanted->advert.rank > 0) listen_out(now);
    }
    if (lonely && best.next != nullptr && best.rank > hopeless_ranks) listen_out(now);
    way_ = {};
    if (best.next == nullptr) return nullptr;
    const double rank =
        best.rank + (leads_out(*best.next) ? border_ranks : 0) - (best.next->address == told_.via ? 0 : change_ranks);
    way_ = {way_by(now, *best.next).gateway, static_cast<Rank>(std::min(rank, no_rank - 1.0)), best.next->address};
    return best.next;
}

void Standby::listen_out(Instant now) {
    if (now > listens_out_until_ + search_time) searching_since_ = now;
    if (now < searching_since_ + search_time || now > listens_out_until_ + search_gap)
        listens_out_until_ = now + place_time;
}

bool Standby::review(Instant now, const Advert& own) {
    stale_ |= !is_same_gateway(std::exchange(own_, own).pulse.gateway, own.pulse.gateway) && told_.rank != no_rank;
    const Neighbour* last = stale_ ? nullptr : neighbours_.find(told_.via);
    const int beyond = last != nullptr ? way_by(now, *last).rank : no_rank;
    if (last != nullptr && !leads_out(*last) && beyond >= told_.rank && now >= held_until_) {
        held_until_ = now + hold_time;
        held_via_ = told_.via;
        held_rank_ = told_.rank - rank_per_hop;
    }
    Neighbour* next = choose(now);
    // What is told falls along every way, so that none is a loop.
    const bool holds = next != nullptr ? way_by(now, *next).rank < told_.rank : told_.rank == no_rank;
    const bool better = way_.rank + std::max(news_ranks, told_.rank / 4) <= told_.rank;
    const bool worse = way_.rank >= told_.rank + std::max(2 * news_ranks, told_.rank / 2);
    if (holds && !stale_ && !better && !worse) {
        due_ = never;
        if (next != nullptr && std::exchange(told_.via, way_.via) != way_.via) greet(now, *next);
        return repeats(now);
    }
    if (due_ == never)
        due_ = now + scaled(wait_per_rank, next != nullptr ? hoped_cost(*next) : 0) + random_.between(0ms, wait_spread);
    if (now < due_) return repeats(now);
    due_ = never;
    const bool is_news = std::abs(way_.rank - std::exchange(told_, way_).rank) >= news_ranks;
    for (Neighbour& neighbour : neighbours_.all()) greet(now, neighbour);
    return !std::exchange(stale_, false) && is_news;
}

bool Standby::is_lonely() const {
    const auto helps = [](const Neighbour& neighbour) {
        return neighbour.advert.rank > 0 && (neighbour.link.margin_db() + neighbour.inward_margin_db) / 2 >= heard_db;
    };
    return std::ranges::count_if(neighbours_.all(), helps) <= few_good_links;
}

bool Standby::repeats(Instant now) {
    if (now < repeat_at_) return false;
    repeat_gap_ = std::clamp(scaled(repeat_gap_, repeat_growth), first_repeat_gap, longest_repeat_gap);
    repeat_at_ = now + random_.between(repeat_gap_ / 2, 3 * repeat_gap_ / 2);
    for (Neighbour& neighbour : neighbours_.all()) neighbour.visits.failures -= neighbour.visits.failures / 4;
    if (!is_lonely()) return false;
    for (Neighbour& neighbour : neighbours_.all()) {
        const double offered =
            way_without(neighbour.advert.pulse.gateway, own_, told_).rank + band_cost(neighbour.inward_margin_db);
        // Its own channel may be dead for this link, and a visit finds it on another.
        if (neighbour.is_unaware && !leads_out(neighbour) && offered < hopeless_ranks &&
            neighbour.way_out.rank > hopeless_ranks && neighbour.way_out.rank != no_rank)
            survey_.want(now, neighbour, true);
        neighbour.is_unaware = offered + hint_ranks < neighbour.way_out.rank;
        if (neighbour.is_unaware) greet(now, neighbour);
    }
    return true;
}

void Standby::greet(Instant now, Neighbour& neighbour) {
    neighbour.hellos = 0;
    hello_at_ = std::min(hello_at_, now + random_.between(hello_gap / 2, hello_gap));
}

void Standby::on_hello(Instant now, Neighbour& sender) {
    if (is_misled(sender)) greet(now, sender);
}

bool Standby::is_misled(const Neighbour& neighbour) const {
    if (neighbour.way_out.via != self_) return false;
    const GatewayName its = neighbour.advert.pulse.gateway;
    return (told_.via == neighbour.address && is_same_gateway(its, own_.pulse.gateway)) ||
           way_without(its, own_, told_).rank >= neighbour.way_out.rank;
}

Neighbour* Standby::take_hello(Instant now) {
    Neighbour* chosen = nullptr;
    for (Neighbour& neighbour : neighbours_.all()) {
        if (neighbour.advert.rank == 0 || neighbour.hellos >= most_hellos) continue;
        if ((neighbour.address == told_.via || neighbour.is_unaware || is_misled(neighbour)) &&
            (chosen == nullptr || neighbour.hellos < chosen->hellos))
            chosen = &neighbour;
    }
    greeting_ = chosen != nullptr;
    hello_at_ = greeting_ ? now + random_.between(hello_gap / 2, hello_gap) : never;
    if (greeting_) ++chosen->hellos;
    return chosen;
}

bool Standby::on_try(const Try& ended) {
    if (!std::exchange(greeting_, false)) return false;
    if (ended.arrived) ended.to->hellos = most_hellos;
    if (!ended.arrived && ended.went && ended.to != nullptr && is_solid(*ended.to) &&
        ended.to->answered_at == Instant::min())
        ++ended.to->visits.failures;
    return !ended.arrived;
}

bool Standby::would_gain_by(const Packet& packet, double margin_db) const {
    const WayOut way = way_without(own_.pulse.gateway, packet.advert, packet.hello->way_out);
    return own_.rank != no_rank && way.rank + band_cost(margin_db) + rank_per_hop < way_.rank;
}

}  // namespace punctual::mesh::old
