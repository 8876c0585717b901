#include "punctual/planner/siting.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "punctual/air/modelled_links.hpp"

namespace punctual::planner {
namespace {

/// Farther than any two places of a plant.
constexpr double far_m = 1e8;
/// From a new gateway to the instrument that it is put beside.
constexpr double beside_m = 3;

double nearest_m(const std::vector<Position>& places, Position to) {
    double least = far_m;
    for (const Position place : places) least = std::min(least, distance_m(place, to));
    return least;
}

Position whole_metres(double x_m, double y_m) { return {std::round(x_m), std::round(y_m)}; }

}  // namespace

double distance_m(Position one, Position other) { return std::hypot(one.x_m - other.x_m, one.y_m - other.y_m); }

double range_m(const RadioSettings& radio, double deviations) {
    const double spare_db = radio.hardware.tx_power_dbm - radio.hardware.sensitivity_dbm -
                            deviations * std::hypot(radio.shadowing_db, radio.fading_db) -
                            distance_loss_db(1, static_cast<float>(radio.path_loss_exponent));
    return std::pow(10, std::max(0.0, spare_db) / (10 * radio.path_loss_exponent));
}

std::vector<Position> site_repeaters(std::vector<Position> sound, std::vector<Position> stranded, double reach_m,
                                     double spacing_m) {
    std::vector<Position> repeaters;
    std::vector<double> gaps_m;
    gaps_m.reserve(stranded.size());
    for (const Position device : stranded) gaps_m.push_back(nearest_m(sound, device));
    const auto join = [&](Position place) {
        sound.push_back(place);
        for (std::size_t i = 0; i < stranded.size(); ++i)
            gaps_m[i] = std::min(gaps_m[i], distance_m(stranded[i], place));
    };
    while (!stranded.empty() && !sound.empty()) {
        const auto next = std::ranges::min_element(gaps_m) - gaps_m.begin();
        const Position to = *(stranded.begin() + next);
        const Position from = std::ranges::min(sound, {}, [&](Position place) { return distance_m(place, to); });
        stranded.erase(stranded.begin() + next);
        gaps_m.erase(gaps_m.begin() + next);
        const double gap_m = distance_m(from, to);
        const int hops = gap_m > reach_m ? static_cast<int>(std::ceil(gap_m / spacing_m)) : 1;
        // What is farther than this needs a gateway of its own, and would only slow the search.
        constexpr int most_hops = 15;
        if (hops > most_hops) continue;
        for (int hop = 1; hop < hops; ++hop) {
            const double part = static_cast<double>(hop) / hops;
            repeaters.push_back(whole_metres(std::lerp(from.x_m, to.x_m, part), std::lerp(from.y_m, to.y_m, part)));
            join(repeaters.back());
        }
        join(to);
    }
    return repeaters;
}

std::vector<Position> site_gateways(const std::vector<Position>& gateways, const std::vector<Need>& needs,
                                    std::size_t count) {
    std::vector<double> ways_m;
    ways_m.reserve(needs.size());
    for (const Need& need : needs) ways_m.push_back(nearest_m(gateways, need.position));
    std::vector<Position> sites;
    while (sites.size() < count) {
        double best_gain = 0;
        Position best;
        for (const Need& beside : needs) {
            const Position site = whole_metres(beside.position.x_m + beside_m, beside.position.y_m);
            double gain = 0;
            for (std::size_t i = 0; i < needs.size(); ++i)
                gain += needs[i].weight * std::max(0.0, ways_m[i] - distance_m(needs[i].position, site));
            if (gain <= best_gain) continue;
            best_gain = gain;
            best = site;
        }
        if (best_gain == 0) break;
        sites.push_back(best);
        for (std::size_t i = 0; i < needs.size(); ++i)
            ways_m[i] = std::min(ways_m[i], distance_m(needs[i].position, best));
    }
    return sites;
}

Position site_twin(Position place, const std::vector<Position>& taken, double range_m) {
    const double step_m = std::clamp(range_m / 5, 1.0, beside_m);
    const auto beside = [&](int east, int north) {
        return whole_metres(place.x_m + east * step_m, place.y_m + north * step_m);
    };
    return std::ranges::max(std::array{beside(0, 1), beside(0, -1), beside(1, 0), beside(-1, 0)}, {},
                            [&](Position site) { return nearest_m(taken, site); });
}

}  // namespace punctual::planner
