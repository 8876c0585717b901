#pragma once

#include <vector>

#include "punctual/plant/scenario.hpp"

// Where to put new devices, by distances alone: a site's shadowing is not known before it is built.
// Every device must have a position. New ones are in whole metres.
namespace punctual::planner {

/// The distance at which a link's mean is so many deviations of shadowing and fading above the weakest usable signal.
double range_m(const RadioSettings& radio, double deviations);

/// Joins each of `stranded` to the nearest device that is `sound` or joined already, the shortest gap first.
/// A gap of over `reach_m` gets repeaters, at most `spacing_m` apart.
std::vector<Position> site_repeaters(std::vector<Position> sound, std::vector<Position> stranded, double reach_m,
                                     double spacing_m);

/// A device that is served badly, and how much that matters.
struct Need {
    Position position;
    double weight = 0;
};

/// Up to `count` places, each beside a need. Each in turn most shortens the needs' weighted ways to a gateway.
std::vector<Position> site_gateways(const std::vector<Position>& gateways, const std::vector<Need>& needs,
                                    std::size_t count);

/// A place for a device that is to stand in for the one at `place`: so near that it has much the same neighbours, and
/// as far as that allows from those that are `taken`.
Position site_twin(Position place, const std::vector<Position>& taken, double range_m);

double distance_m(Position one, Position other);

}  // namespace punctual::planner
