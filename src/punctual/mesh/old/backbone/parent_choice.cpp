#include "punctual/mesh/old/backbone/parent_choice.hpp"

#include "punctual/mesh/old/backbone/costs.hpp"
#include "punctual/mesh/old/backbone/place.hpp"

namespace punctual::mesh::old {
namespace {

/// The loads for which prices are stated.
constexpr double light_load = 0.25;
constexpr double heavy_load = 3;
constexpr Duration shortest_gap = 800ms;
constexpr Duration longest_gap = 12s;
constexpr Duration fresh_time = 400ms;
constexpr Duration question_gap = 5ms;
constexpr int most_questions = 3;
constexpr Duration blame_memory = 20s;
/// What was heard long ago may have fallen since, and is worth asking about again.
constexpr Duration hope_time = 30s;
constexpr std::uint8_t most_hops = 24;
constexpr double least_hop_price = 3;
/// From this load on, a node pays a rival's heavy price.
constexpr double heavy_from = 0.79;
constexpr double further_rise = 0.3;
/// The share by which an old price may have fallen.
constexpr double hope = 0.096;
/// In ticks a reading: for changing to another gateway's cycle, and for a rival that does not answer.
constexpr double other_cycle_price = 16;
constexpr double mute_blame = 5.2;
/// Prices know nothing of waits. A neighbour whose measured delay is longer than this costs so much a millisecond,
/// for so many at most, or a passing backlog would drive a whole subtree away.
constexpr double slow_from_ms = 30;
constexpr double most_slow_ms = 20;
constexpr double slow_price = 0.7;
/// For a node whose own readings have less than a cycle, every millisecond counts: a hop more costs as much as a link
/// that is faded a fifth of the time.
constexpr double hurried_price = 6;
/// The lowest recent price follows a rising one by this share a second.
constexpr double price_rise_per_s = 0.068;
/// Reviews thin out while nothing changes, until the price has risen by this factor.
constexpr double gap_growth = 1.3;
constexpr double upsetting_rise = 1.6;
/// A move costs tries and appointments, so a rival must be cheaper by a factor, by ticks a reading, and by ticks in
/// all.
constexpr double gain_factor = 1.05;
constexpr double gain_per_reading = 2;
constexpr double gain_ticks = 0.49;

double blame_of(Instant now, const Neighbour& neighbour) {
    return neighbour.blame == 0 ? 0 : neighbour.blame / (1 + to_ms(now - neighbour.blamed_at) / to_ms(blame_memory));
}

double utilisation_without(const Neighbour& parent, double ticks) {
    return std::max(0.0, parent.prospect.utilisation - ticks / ticks_per_cycle);
}

}  // namespace

double price_of(const Advert& advert) { return PriceCode::decode(advert.state[1]); }

void ParentChoice::blame(Instant now, Neighbour& neighbour, double ticks) {
    neighbour.blame = static_cast<float>(std::max(blame_of(now, neighbour), ticks));
    neighbour.blamed_at = now;
}

bool ParentChoice::is_sound(const Neighbour& neighbour, bool answers) const {
    const Uplinks& uplinks = topology_.uplinks();
    if (ranked_ && neighbour.advert.rank >= topology_.rank() + rank_per_hop) return false;
    const bool leads_up = neighbour.advert.rank != no_rank && !uplinks.is_gone(neighbour.advert.pulse.gateway);
    return (uplinks.is_usable(neighbour) || (answers && leads_up)) && neighbour.advert.hops < most_hops &&
           !demands_.is_child(neighbour.address);
}

bool ParentChoice::is_feasible(const Neighbour& neighbour, const Case& asked) {
    const auto is_it = [&](const Way& way) { return way.next == &neighbour && !way.detour; };
    return price_of(neighbour.advert) < lowest_price_ || ((asked.parent == nullptr || demands_.children().empty()) &&
                                                          std::ranges::any_of(topology_.uplinks().ways(), is_it));
}

ParentChoice::Prices ParentChoice::price(Instant now, const Case& asked) {
    const Neighbour& parent = *asked.parent;
    const auto cost = [&](double load) {
        return link_cost(parent, load, asked.utilisation, utilisation_without(parent, asked.ticks));
    };
    const double present = cost(asked.load);
    // Where more load would earn an appointment, it would seem to cost less than nothing.
    const auto added = [&](double more) {
        return std::max((cost(asked.load + more) - present) / more, least_hop_price) + blame_of(now, parent);
    };
    const double light = price_of(parent.advert);
    const double heavy = parent.prospected_at == Instant::min() ? light : parent.prospect.heavy_price;
    const Prices prices{light + added(light_load), heavy + added(heavy_load)};

    const double risen = lowest_price_ * (1 + price_rise_per_s * to_seconds(now - std::exchange(priced_at_, now)));
    lowest_price_ = lowest_price_ == 0 ? prices.light : std::min(prices.light, risen);
    if (prices.light > upsetting_rise * reviewed_price_ && gap_ > shortest_gap) {
        gap_ = shortest_gap;
        hurry(now + random_.between(0ms, gap_));
    }
    return prices;
}

/// For each reading.
double ParentChoice::cost_through(Instant now, const Neighbour& neighbour, const Case& asked) const {
    const bool present = &neighbour == asked.parent;
    const bool known = neighbour.prospected_at != Instant::min();
    const double load = std::max(asked.load, 0.02);
    double price = price_of(neighbour.advert);
    if (!present) {
        // Past the heavy load, the price is taken to go on rising.
        const double weight = std::min(1.0, load / heavy_from) + further_rise * std::max(0.0, load / heavy_load - 1);
        if (known) price += std::max(0.0, weight * (neighbour.prospect.heavy_price - price));
        const double age = known ? to_ms(now - neighbour.prospected_at) : 1e9;
        price *= 1 - hope * age / (age + to_ms(hope_time));
        // Its children would all have to book again.
        if (asked.has_bookings && known && neighbour.prospect.cycle != asked.cycle) price += other_cycle_price;
    }
    const double utilisation = utilisation_without(neighbour, present ? asked.ticks : 0);
    price += slow_price * std::clamp(delay_of(neighbour).mean - slow_from_ms, 0.0, most_slow_ms);
    if (demands_.is_hurried()) price += hurried_price * std::min(delay_of(neighbour).mean, most_slow_ms);
    return price + link_cost(neighbour, load, asked.utilisation, utilisation) / load + blame_of(now, neighbour);
}

Neighbour* ParentChoice::follow_ranks(Instant now, Neighbour* parent, bool answers) {
    gap_ = shortest_gap;
    due_ = now + gap_ / 2;
    Uplinks& uplinks = topology_.uplinks();
    Neighbour* best = uplinks.ways().front().next;
    if (parent == nullptr || uplinks.turnover().keeps_to_plan(now)) return best;
    const bool works = answers && parent->advert.rank < topology_.rank();
    return works || uplinks.rank_through(*parent) < uplinks.rank_through(*best) + rank_per_hop ? parent : best;
}

ParentChoice::Verdict ParentChoice::review(Instant now, const Case& asked) {
    const auto is_fresh = [&](const Neighbour& neighbour) {
        return neighbour.prospected_at > now - fresh_time || asked.parent == nullptr;
    };
    const auto best_gain = [&](bool only_fresh) -> Neighbour* {
        Neighbour* best = nullptr;
        double least = std::numeric_limits<double>::max();
        for (Neighbour& neighbour : topology_.neighbours().all()) {
            if (&neighbour == asked.parent || !is_sound(neighbour) || !is_feasible(neighbour, asked)) continue;
            if (only_fresh && !is_fresh(neighbour)) continue;
            if (const double cost = cost_through(now, neighbour, asked); cost < least)
                std::tie(best, least) = std::pair(&neighbour, cost);
        }
        const double hurdle = least * gain_factor + gain_per_reading + gain_ticks / std::max(asked.load, 0.02);
        return asked.parent == nullptr || hurdle < cost_through(now, *asked.parent, asked) ? best : nullptr;
    };
    Neighbour* rival = best_gain(false);
    if (rival != nullptr && !is_fresh(*rival)) {
        if (questions_ < most_questions) {
            ++questions_;
            due_ = now + random_.between(question_gap, 2 * question_gap);
            return {.ask = rival};
        }
        blame(now, *rival, mute_blame);
        // Among a gateway's many radios, one that has not answered always looks best. Hurried readings can't wait for
        // it.
        rival = demands_.is_hurried() ? best_gain(true) : nullptr;
    }
    questions_ = 0;
    gap_ = rival != nullptr || asked.parent == nullptr ? shortest_gap : std::min(scaled(gap_, gap_growth), longest_gap);
    due_ = now + random_.between(gap_ / 2, gap_ * 3 / 2);
    reviewed_price_ = lowest_price_;
    return {.move_to = rival};
}

}  // namespace punctual::mesh::old
