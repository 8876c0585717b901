#pragma once

#include <bit>

#include "punctual/mesh/old/frame/upkeep.hpp"

// Sets of ticks, and what fits in them. All of it goes round the end of the cycle.
namespace punctual::mesh::old {

inline constexpr std::size_t bytes_per_tick = 16;
inline constexpr int longest_appointment = 10;  ///< It holds the longest frame.
inline constexpr int shortest_appointment = 6;  ///< It holds a usual reading and an acknowledgement with state.

/// Appointments begin with a slot where they can. Then none of a node's time is lost between them, and a rival that
/// would spoil a long frame in an alarm is already found out by a short one.
inline constexpr int slots_per_cycle = 6;
constexpr std::uint8_t start_of_slot(int slot) {
    const int ticks = slot % slots_per_cycle * ticks_per_cycle;
    return static_cast<std::uint8_t>((ticks + slots_per_cycle / 2) / slots_per_cycle);
}
inline constexpr Ticks slot_starts = [] {
    Ticks starts = 0;
    for (int slot = 0; slot < slots_per_cycle; ++slot) starts |= Ticks{1} << start_of_slot(slot);
    return starts;
}();

/// A frame on a spare channel begins this much later. By then a receiver that locked onto another's frame in the first
/// window has read its address, and has turned.
inline constexpr std::size_t spare_delay_bytes = 22;
inline constexpr double spare_delay_ticks = static_cast<double>(spare_delay_bytes) / bytes_per_tick;

inline constexpr std::size_t bare_ack_bytes = preamble_bytes + 5;
inline constexpr std::size_t long_ack_bytes = preamble_bytes + mac_overhead_bytes + max_ack_body_bytes;
/// The turn to acknowledge, the turn to whatever is next, and 128 us for the error of two clocks.
inline constexpr std::size_t turns_bytes = 16;

constexpr int wrapped(int tick) { return tick & (ticks_per_cycle - 1); }

constexpr Ticks ticks_of(Stretch stretch) { return std::rotl((Ticks{1} << stretch.length) - 1, stretch.start); }

/// A radio must rest between two frames of its own.
constexpr Ticks with_rests(Ticks sends) { return sends | std::rotl(sends, 1) | std::rotr(sends, 1); }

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

}  // namespace punctual::mesh::old
