#pragma once

#include <algorithm>
#include <cmath>

#include "punctual/mesh/old/graph/way.hpp"

// ETX, the expected number of transmissions (De Couto et al., MobiCom 2003), as both baselines use it.
// It takes the first byte of their state.
namespace punctual::mesh::old {

inline constexpr double etx_units_per_try = 6;

inline double etx_beyond(const Way& way) { return way.advert.state[0] / etx_units_per_try + (way.sideways ? 1 : 0); }

/// By the link's long-run delivery.
inline double slow_etx(const Way& way) { return 1 / std::max(way.next->link.delivery(), 0.02) + etx_beyond(way); }

/// By the signal as it is now, whatever became of the last try.
inline double fading_etx(Instant now, const Way& way) {
    const LinkEstimate& link = way.next->link;
    return 1 / std::max(link.signal_chance(now) * link.free_chance(), 0.02) + etx_beyond(way);
}

/// By what the link is likely to do now, so that a run of failures moves traffic to another parent.
inline double present_etx(Instant now, const Way& way) { return 1 / way.next->link.chance(now) + etx_beyond(way); }

inline std::uint8_t etx_byte(double etx) {
    return static_cast<std::uint8_t>(std::min(std::round(etx * etx_units_per_try), 255.0));
}

}  // namespace punctual::mesh::old
