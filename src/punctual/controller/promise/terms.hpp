#pragma once

#include <algorithm>

#include "punctual/core/flow.hpp"
#include "punctual/core/status_timing.hpp"

// The figures that the promises are written in (docs/promises.md). None of them is a tunable.
namespace punctual::control {

using timing::notice;
using timing::receipt_wait;
inline constexpr Duration shortest_mark = 2s;

/// How long a message is waited for. The mesh gives it 4 s at most, however long its deadline.
inline Duration longest_wait(const FlowSpec& spec) { return std::min<Duration>(spec.deadline, 5s); }

/// The worst clock that a plant may have. Allowing for it costs 2 ms of a lease, so no controller needs to be told.
inline constexpr int worst_clock_ppm = 1000;

/// The most that the controller's clock can differ from a true one over `span`, rounded up.
constexpr Duration drift_over(Duration span) { return span / (1'000'000 / worst_clock_ppm - 1) + 2us; }

/// When the mark is due for a miss that was `sent` then, if marks come `early` by this much.
constexpr Instant mark_due(Instant sent, Duration early) { return sent + notice - drift_over(notice) - early; }

/// Earlier than any clock's reading, and safe to add to.
inline constexpr Instant long_ago{Duration::min() / 4};

}  // namespace punctual::control
