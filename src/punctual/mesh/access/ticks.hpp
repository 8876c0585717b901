#pragma once

#include <bit>

#include "punctual/mesh/frame/upkeep.hpp"

// Sets of ticks, and what fits in them. All of it goes round the end of the cycle.
namespace punctual::mesh {

inline constexpr std::size_t bytes_per_tick = 16;
inline constexpr int longest_appointment = 10;  ///< It holds the longest frame.
inline constexpr int shortest_appointment = 6;  ///< It holds a usual reading and an acknowledgement with state.

inline constexpr std::size_t bare_ack_bytes = preamble_bytes + 5;
inline constexpr std::size_t long_ack_bytes = preamble_bytes + mac_overhead_bytes + max_ack_body_bytes;
/// The turn to acknowledge, the turn to whatever is next, and 128 us for the error of two clocks.
inline constexpr std::size_t turns_bytes = 16;

constexpr int wrapped(int tick) { return tick & (ticks_per_cycle - 1); }

constexpr Ticks ticks_of(Stretch stretch) { return std::rotl((Ticks{1} << stretch.length) - 1, stretch.start); }

/// The ticks at which `length` free ones begin.
constexpr Ticks starts_of_runs(Ticks free, int length) {
    for (int covered = 1; covered < length;) {
        const int step = std::min(covered, length - covered);
        free &= std::rotr(free, step);
        covered += step;
    }
    return free;
}

/// How far it is from `tick` to the next of `ticks`, or a whole cycle if there is none.
constexpr int distance_to(Ticks ticks, int tick) { return std::countr_zero(std::rotr(ticks, wrapped(tick))); }

/// The longest frame body that fits in `ticks` with its acknowledgement.
constexpr std::size_t body_bytes_in(int ticks, std::size_t ack_bytes) {
    const std::size_t around = preamble_bytes + mac_overhead_bytes + ack_bytes + turns_bytes;
    return std::min(std::max(static_cast<std::size_t>(ticks) * bytes_per_tick, around) - around, max_body_bytes);
}

constexpr int ticks_for(std::size_t body_bytes, std::size_t ack_bytes) {
    const std::size_t all = body_bytes + preamble_bytes + mac_overhead_bytes + ack_bytes + turns_bytes;
    return static_cast<int>((all + bytes_per_tick - 1) / bytes_per_tick);
}

static_assert(ticks_for(max_body_bytes, bare_ack_bytes) == longest_appointment);

}  // namespace punctual::mesh
