#pragma once

#include <cmath>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// The time that a plant's nodes share, to within `Timing::guard` between neighbours. It only places slots. No
/// deadline is ever judged by it, so a node whose network time is wrong loses messages and makes none late.
struct NetworkClock {
    using duration = Duration;
};
using NetworkTime = std::chrono::time_point<NetworkClock>;

/// One node's present estimate of how network time follows from its own clock.
struct ClockMapping {
    Instant local;
    NetworkTime network;  ///< At `local`.
    double rate = 1;      ///< Network seconds for each local one.

    [[nodiscard]] NetworkTime to_network(Instant instant) const {
        return network + std::chrono::round<Duration>((instant - local) * rate);
    }
    [[nodiscard]] Instant to_local(NetworkTime time) const {
        return local + std::chrono::round<Duration>((time - network) / rate);
    }
};

}  // namespace punctual::mesh
