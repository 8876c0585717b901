#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "punctual/core/flow.hpp"
#include "punctual/mesh/frame/message.hpp"

// One scale for flows and nodes. Each flow has a standing on it, each node a level, and a flow may have the air while
// it stands above the level of its path.
namespace punctual::mesh::old {

struct Band {
    double from = 0;
    double to = 0;

    [[nodiscard]] constexpr double at(double lot) const { return from + lot * (to - from); }
};

/// The first few levels shed nothing.
inline constexpr Band spare_band{4, 31};
inline constexpr std::array<Band, lowest_priority + 1> priority_bands{{{199, 255}, {143, 199}, {87, 143}, {31, 87}}};
/// Some flows stand above any level.
inline constexpr double highest_level = 252;

inline Band band_of(std::uint8_t priority) { return priority_bands.at(std::min(priority, lowest_priority)); }

/// Between 0 and 1, and the same for all flows of a loop. Multiples of the golden ratio spread any run of numbers
/// evenly.
inline double lot_of(const FlowSpec& flow) {
    return std::fmod((flow.loop != 0 ? flow.loop : number(flow.id)) * std::numbers::phi, 1.0);
}

inline double standing_of(const FlowSpec& flow, bool spare) {
    return (spare ? spare_band : band_of(flow.priority)).at(lot_of(flow));
}

/// As a relay reckons it. A message does not name its loop, so a loop's flows may stand elsewhere in their band.
inline double standing_of(const Message& message) {
    return standing_of({.id = message.flow, .priority = message.priority}, message.is_spare());
}

}  // namespace punctual::mesh::old
