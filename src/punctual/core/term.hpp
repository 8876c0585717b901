#pragma once

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"

// A command's serial is a round, a rank within that round, and a count. The first two are its controller's term.
// A valve obeys one term in each round, and rounds only in rising order.
namespace punctual {

inline constexpr int rank_bits = 16;

/// A command with so short a payload is an *opening*. The valve takes its term up and says so, but does not move.
inline constexpr std::size_t opening_bytes = 1;
static_assert(opening_bytes < min_payload_bytes);

constexpr Serial term_of(Serial serial) { return serial >> term_shift; }
constexpr Serial round_of(Serial serial) { return term_of(serial) >> rank_bits; }
constexpr Serial first_serial_of(Serial term) { return term << term_shift; }

/// Whether a valve that has reached `next_serial` may go on to this serial.
constexpr bool may_follow(Serial next_serial, Serial serial) {
    if (next_serial == 0) return true;
    const Serial last = next_serial - 1;
    return term_of(serial) == term_of(last) ? serial > last : round_of(serial) > round_of(last);
}

}  // namespace punctual
