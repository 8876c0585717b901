#include "punctual/mesh/old/graph/turnover.hpp"

#include <utility>

#include "punctual/mesh/old/graph/survey.hpp"

namespace punctual::mesh::old {
namespace {

/// Time for appointments to be booked all along the way, and for prices to follow.
constexpr Duration turnover_time = 5s;
/// Time for the news to reach the edge of a cell.
constexpr Duration news_time = 1500ms;
constexpr Duration hello_gap = 8ms;
/// The parent is given up after so many failures and such a silence. One that listens out has a weak link.
constexpr int failures_to_give_up = 8;
constexpr Duration longest_silence = 600ms;
constexpr Duration longest_weak_silence = 1500ms;
/// Ranks count up in a loop.
constexpr int most_rise = 12 * rank_per_hop;
/// Frames that were meant for the old tree are over by then.
constexpr Duration turning_time = 150ms;
/// Its old price leads to the dead gateway, so it counts as dear until it has told a new one.
constexpr std::uint8_t unknown_price = 200;
/// A child calls its planned parent on a weaker link. The parent measures a little differently, and allows for that.
constexpr double unfading_db = 14;
constexpr double unlike_ends_db = 2;
/// A plan is dropped for a way that has a link of this margin, and is better by so many ranks.
constexpr double solid_db = 6.5;
constexpr int plain_gain = 6 * rank_per_hop;

double margin_db_of(const Neighbour& neighbour) {
    return std::min<double>(neighbour.inward_margin_db, neighbour.link.margin_db());
}

bool is_in(const GatewayNews::Names& names, GatewayName name) { return std::ranges::count(names, name) > 0; }

}  // namespace

void Turnover::plan(GatewayName gateway, WayOut way) {
    gateway_ = gateway;
    way_ = way;
}

/// A plan rests while the air is crowded, but the neighbours' ways are still heard.
void Turnover::amend_plan(const GatewayNews::Names& gone) {
    WayOut best{.rank = static_cast<Rank>(std::max(way_.rank - plain_gain, 0))};
    for (const Neighbour& neighbour : neighbours_.all()) {
        const WayOut& way = neighbour.way_out;
        const double rank = way.rank + band_cost(neighbour);
        if (is_in(gone, neighbour.advert.pulse.gateway) && !is_in(gone, way.gateway) && way.via != self_ &&
            margin_db_of(neighbour) >= solid_db && !neighbour.link.broken() && rank < best.rank)
            best = {way.gateway, static_cast<Rank>(rank), neighbour.address};
    }
    if (best.gateway != 0) way_ = best;
}

bool Turnover::presume(Instant now, const GatewayNews::Names& gone) {
    if (is_in(gone, gateway_)) amend_plan(gone);
    bool any = false;
    for (Neighbour& neighbour : gone.empty() ? std::span<Neighbour>() : neighbours_.all()) {
        if (neighbour.advert.rank == 0 || !is_in(gone, neighbour.advert.pulse.gateway)) continue;
        WayOut way = std::exchange(neighbour.way_out, {});
        const auto leads_out = [&] { return way.rank != no_rank && !is_in(gone, way.gateway); };
        // It has just changed gateways, and its new way out is still to be told.
        if (!leads_out() && neighbour.address == way_.via && is_in(gone, gateway_))
            way = {way_.gateway, static_cast<Rank>(std::max<int>(way_.rank - 3 * rank_per_hop, rank_per_hop))};
        if (!leads_out()) continue;
        if (way.via == self_ && margin_db_of(neighbour) < unfading_db + unlike_ends_db)
            listens_out_until_ = now + turnover_time;
        neighbour.advert.rank = way.rank;
        neighbour.advert.hops = static_cast<std::uint8_t>(std::max(1, way.rank / (2 * rank_per_hop)));
        neighbour.advert.state[1] = unknown_price;
        neighbour.advert.pulse = {way.gateway};
        neighbour.heard_at = now;
        neighbour.presumed_until = now + news_time;
        neighbour.child_until = neighbour.parent_until = neighbour.prospected_at = Instant::min();
        any = true;
    }
    return any;
}

Neighbour* Turnover::parent(Instant now, const GatewayNews::Names& gone) {
    const bool begins = is_in(gone, gateway_);
    if (!begins && !keeps_to_plan(now)) return nullptr;
    Neighbour* parent = neighbours_.likeliest(now, way_.via);
    if (begins) {
        gateway_ = 0;
        began_ = hello_at_ = now;
        if (parent != nullptr) first_rank_ = parent->advert.rank;
        if (parent != nullptr && first_rank_ > 0 && margin_db_of(*parent) < unfading_db)
            parent->listens_out_until = std::max(parent->listens_out_until, now + turnover_time);
    }
    const auto is_silent = [&] {
        return parent->link.failures() >= failures_to_give_up &&
               now - std::max(began_, parent->answered_at) >
                   (now < parent->listens_out_until ? longest_weak_silence : longest_silence);
    };
    keeps_ = parent != nullptr && parent->advert.rank < std::min(first_rank_ + most_rise, no_rank - most_rise) &&
             !is_in(gone, parent->advert.pulse.gateway) && !is_silent();
    return keeps_ ? parent : nullptr;
}

bool Turnover::on_child(Instant now, Address child) {
    Neighbour* parent = child == way_.via && keeps_to_plan(now) ? neighbours_.find(child) : nullptr;
    if (parent == nullptr || now < began_ + turning_time || parent->advert.rank <= first_rank_ + rank_per_hop)
        return false;
    keeps_ = false;
    parent->heard_at = parent->parent_until = Instant::min();
    return true;
}

bool Turnover::take_hello(Instant now) {
    greeting_ = keeps_to_plan(now) && now < began_ + 2 * news_time;
    hello_at_ = greeting_ ? now + hello_gap : never;
    return greeting_;
}

void Turnover::on_try(bool arrived) {
    if (std::exchange(greeting_, false) && arrived) hello_at_ = never;
}

bool Turnover::is_under_way(Instant now) const { return now < began_ + turnover_time; }

bool is_behind_the_news(Instant now, const Neighbour& neighbour, const Advert& advert, bool names_the_dead) {
    const bool is_old_rank = advert.pulse.tick == 0 && advert.rank + rank_per_hop < neighbour.advert.rank;
    return now < neighbour.presumed_until && (names_the_dead || is_old_rank || advert.rank == no_rank);
}

}  // namespace punctual::mesh::old
