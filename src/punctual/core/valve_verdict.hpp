#pragma once

#include "punctual/core/evidence.hpp"

namespace punctual {

/// The verdict in a valve's proofs while its commands do not open with what its file says. A valve sends nothing of
/// its own accord, so it has no other use for this code.
inline constexpr Verdict commands_unreadable = Verdict::over_rate;

/// The verdict in the heartbeat with which a valve answers an opening. A gateway judges a valve's path, so the valve
/// has no other use for this code.
inline constexpr Verdict opening_answered = Verdict::busy_relay;

}  // namespace punctual
