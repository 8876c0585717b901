#pragma once

#include <functional>

#include "punctual/core/time.hpp"

namespace punctual {

/// A long computation, such as a plan. It may run on another thread and outlive the gateway that started it, so it
/// owns all that it reads and writes. It returns what the simulator should charge for it: an estimate of one core's
/// time, from the work that it has counted, and so the same in every run.
using Job = std::function<Duration()>;

}  // namespace punctual
