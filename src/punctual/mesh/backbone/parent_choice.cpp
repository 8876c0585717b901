#include "punctual/mesh/backbone/parent_choice.hpp"

#include "punctual/mesh/backbone/costs.hpp"
#include "punctual/mesh/knob.hpp"

namespace punctual::mesh {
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
    const bool leads_up = neighbour.advert.rank != no_rank && !uplinks.is_gone(neighbour.advert.pulse.gateway);
    return (uplinks.is_usable(neighbour) || (answers && leads_up)) && neighbour.advert.hops < most_hops && !demands_.is_child(neighbour.address);
}

bool ParentChoice::is_feasible(const Neighbour& neighbour, const Case& asked) {
    const auto is_it = [&](const Way& way) { return way.next == &neighbour && !way.detour; };
    return price_of(neighbour.advert) < lowest_price_ ||
           ((asked.parent == nullptr || demands_.children().empty()) && std::ranges::any_of(topology_.uplinks().ways(), is_it));
}

ParentChoice::Prices ParentChoice::price(Instant now, const Case& asked) {
    const Neighbour& parent = *asked.parent;
    const auto cost = [&](double load) { return link_cost(parent, load, asked.utilisation, utilisation_without(parent, asked.ticks)); };
    const double present = cost(asked.load);
    // Where more load would earn an appointment, it would seem to cost less than nothing.
    const auto added = [&](double more) { return std::max((cost(asked.load + more) - present) / more, KNOB(LEAST, 3)) + blame_of(now, parent); };
    const double light = price_of(parent.advert);
    const double heavy = parent.prospected_at == Instant::min() ? light : parent.prospect.heavy_price;
    const Prices prices{light + added(light_load), heavy + added(heavy_load)};

    const double risen = lowest_price_ * (1 + KNOB(PRISE, 0.0556) * to_seconds(now - std::exchange(priced_at_, now)));
    lowest_price_ = lowest_price_ == 0 ? prices.light : std::min(prices.light, risen);
    if (prices.light > KNOB(PUPSET, 1.6) * reviewed_price_ && gap_ > shortest_gap) {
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
        const double weight = std::min(1.0, load / KNOB(HEAVYAT, 1.23));
        if (known) price += weight * (neighbour.prospect.heavy_price - price);
        const double age = known ? to_ms(now - neighbour.prospected_at) : 1e9;
        price *= 1 - KNOB(HOPE, 0.0973) * age / (age + to_ms(hope_time));
        // Its children would all have to book again.
        if (asked.has_bookings && known && neighbour.prospect.cycle != asked.cycle) price += KNOB(CROSS, 16.8);
    }
    const double utilisation = utilisation_without(neighbour, present ? asked.ticks : 0);
    return price + link_cost(neighbour, load, asked.utilisation, utilisation) / load + blame_of(now, neighbour);
}

ParentChoice::Verdict ParentChoice::review(Instant now, const Case& asked) {
    Neighbour* rival = nullptr;
    double least = std::numeric_limits<double>::max();
    for (Neighbour& neighbour : topology_.neighbours().all()) {
        if (&neighbour == asked.parent || !is_sound(neighbour) || !is_feasible(neighbour, asked)) continue;
        if (const double cost = cost_through(now, neighbour, asked); cost < least) std::tie(rival, least) = std::pair(&neighbour, cost);
    }
    if (asked.parent != nullptr && now > born_ + from_seconds(KNOB(FREEZE, 1e6)) && blame_of(now, *asked.parent) < 20) rival = nullptr;  // DBG
    const bool gains = rival != nullptr && (asked.parent == nullptr ||
                        least * KNOB(PHYST, 1.25) + KNOB(HYSTA, 3.72) + KNOB(MOVE, 0.397) / std::max(asked.load, 0.02) < cost_through(now, *asked.parent, asked));
    const bool fresh = gains && (rival->prospected_at > now - fresh_time || asked.parent == nullptr);
    if (gains && !fresh && questions_ < most_questions) {
        ++questions_;
        due_ = now + random_.between(question_gap, 2 * question_gap);
        return {.ask = rival};
    }
    if (gains && !fresh) blame(now, *rival, KNOB(MUTE, 5.23));
    questions_ = 0;
    gap_ = fresh || asked.parent == nullptr ? shortest_gap : std::min(scaled(gap_, KNOB(GROW, 1.41)), longest_gap);
    due_ = now + random_.between(gap_ / 2, gap_ * 3 / 2);
    reviewed_price_ = lowest_price_;
    return {.move_to = fresh ? rival : nullptr};
}

}  // namespace punctual::mesh
