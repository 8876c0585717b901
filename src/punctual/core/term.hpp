#pragma once

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

// A command's serial is a term and a count. A majority of the gateways grants each term of a valve to one controller,
// in rising order. So a valve whose serials only rise never obeys an earlier controller after a later one.
namespace punctual {

using Term = std::uint64_t;

/// A term lasts for 21 years at 100 commands a second, and a valve has 268 million terms.
inline constexpr int term_shift = 36;
inline constexpr Term last_term = ~Serial{0} >> term_shift;

/// A gateway that has not heard a controller for this long lets others have its valves. Six beats in a row are then
/// missing, which leaves 400 ms of the second that a takeover may take.
inline constexpr Duration owner_silence = 600ms;

/// A command with so short a payload is an *opening*. The valve takes its term up and says so, but does not move.
inline constexpr std::size_t opening_bytes = 1;
static_assert(opening_bytes < min_payload_bytes);

constexpr Term term_of(Serial serial) { return serial >> term_shift; }
constexpr Serial first_serial_of(Term term) { return term << term_shift; }

}  // namespace punctual
