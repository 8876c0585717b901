#pragma once

#include <algorithm>
#include <functional>

#include "punctual/core/time.hpp"

namespace punctual {

/// A listener may block, and the `now` that came with a call is then old. A driver under which calls take time gives
/// the logic this way to read the same clock again, just before each callback that has a deadline.
struct FreshClock {
    std::function<Instant()> read;  ///< Empty where no time passes during a call, as in the simulator.

    [[nodiscard]] Instant since(Instant now) const { return read ? std::max(now, read()) : now; }
};

}  // namespace punctual
