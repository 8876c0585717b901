#pragma once

#include "punctual/wire/holdings.hpp"

// A gateway that stands in for slow disks holds scattered batches, and after days these have more runs than a message
// has room for. Both functions leave an ordinary set as it is.
namespace punctual {

/// The set with its narrowest gaps filled.
[[nodiscard]] Holdings coarsened(const Holdings& batches);
/// The last runs of each stream.
[[nodiscard]] Holdings newest_runs(const Holdings& batches);

}  // namespace punctual
