#pragma once

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// With the seal and a whole counter.
inline constexpr std::size_t usual_header_bits = 96;

/// What came of trying to send a waiting message.
struct Step {
    enum class Kind : std::uint8_t { sent, given_up, held, no_radio };

    Kind kind = Kind::held;
    Instant until = never;  ///< When one that is held is due.
};

}  // namespace punctual::mesh::old
