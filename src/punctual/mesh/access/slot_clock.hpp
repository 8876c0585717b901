#pragma once

#include <algorithm>

#include "punctual/mesh/plan/timing.hpp"

namespace punctual::mesh {

/// Counts cycles from network time 0.
using Cycle = std::int64_t;

/// Places a plan's slots on the node's own clock.
class SlotClock {
public:
    /// One occurrence of a slot.
    struct Turn {
        Cycle cycle = 0;
        Instant first_bit;
    };

    explicit SlotClock(const Hardware& hardware) : timing(hardware), channels(hardware.channels.size()) {}

    [[nodiscard]] Cycle cycle_at(Instant instant) const { return cycles_in(network_time(instant)); }
    [[nodiscard]] Instant start_of(Cycle cycle) const { return mapping.to_local(NetworkTime(cycle * timing.cycle())); }
    [[nodiscard]] Turn turn(Tick start, Cycle cycle) const {
        return {cycle, mapping.to_local(NetworkTime(cycle * timing.cycle() + timing.first_bit(start)))};
    }
    /// The first whose first bit is not before `from`.
    [[nodiscard]] Turn next(Tick start, Instant from) const {
        Turn found = turn(start, cycles_in(network_time(from) - timing.first_bit(start) - 1us) + 1);
        found.first_bit = std::max(found.first_bit, from);  // The mapping rounds.
        return found;
    }
    [[nodiscard]] Duration network_time(Instant instant) const {
        return mapping.to_network(instant).time_since_epoch();
    }

    Timing timing;
    std::size_t channels;  ///< How many the slots are spread over.
    ClockMapping mapping;

private:
    [[nodiscard]] Cycle cycles_in(Duration time) const {
        return time / timing.cycle() - (time % timing.cycle() < 0us ? 1 : 0);
    }
};

}  // namespace punctual::mesh
