#pragma once

#include "punctual/core/evidence.hpp"

namespace punctual {

/// The verdict in a valve's proofs while its commands do not open with what its file says. A valve sends nothing of
/// its own accord, so it has no other use for this code, and clients of 0.3.0 would refuse a new one.
inline constexpr Verdict commands_unreadable = Verdict::over_rate;

}  // namespace punctual
