#pragma once

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"

// A command's serial is a round, a rank within that round, a turn and a count. The first two are its controller's
// term. A valve obeys one term in each round, and rounds only in rising order.
//
// Each taking of a valve, even by the controller that had it last, begins the turn after the one that the valve is
// known to have reached. So it fences the takeovers that knew no more, and needs no round for that.
namespace punctual {

inline constexpr int rank_bits = 16;
inline constexpr int turn_shift = 18;
inline constexpr Serial turns = Serial{1} << (term_shift - turn_shift);

/// A command with so short a payload is an *opening*. The valve takes its term up and says so, but does not move.
inline constexpr std::size_t opening_bytes = 1;
static_assert(opening_bytes < min_payload_bytes);

constexpr Serial term_of(Serial serial) { return serial >> term_shift; }
constexpr Serial round_of(Serial serial) { return term_of(serial) >> rank_bits; }
constexpr Serial turn_of(Serial serial) { return (serial >> turn_shift) % turns; }
constexpr Serial first_serial_of(Serial term, Serial turn = 0) { return term << term_shift | turn << turn_shift; }

/// Whether the serial is of the same term as `before`, but of a later turn.
constexpr bool resumes(Serial before, Serial serial) {
    return term_of(serial) == term_of(before) && turn_of(serial) > turn_of(before);
}

/// Whether a valve that has reached `next_serial` may go on to this serial.
constexpr bool may_follow(Serial next_serial, Serial serial) {
    if (next_serial == 0) return true;
    const Serial last = next_serial - 1;
    if (term_of(serial) == term_of(last)) return serial > last;
    // Turn 0 follows the last one. Each term of a controller of 0.3.0 begins with it too.
    return round_of(serial) > round_of(last) && (turn_of(serial) > turn_of(next_serial) || turn_of(serial) == 0);
}

}  // namespace punctual
