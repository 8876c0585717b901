#pragma once

#include <functional>

#include "punctual/core/time.hpp"

namespace punctual {

/// A job tells it now and then that it will charge at least this much. The simulator can then go on for that long while
/// the job runs on another thread.
using JobProgress = std::function<void(Duration least)>;

/// A long computation, such as a plan. It may run on another thread and outlive the gateway that started it, so it
/// owns all that it reads and writes. It returns what the simulator should charge for it: an estimate of one core's
/// time, from the work that it has counted, and so the same in every run.
using Job = std::function<Duration(const JobProgress&)>;

}  // namespace punctual
