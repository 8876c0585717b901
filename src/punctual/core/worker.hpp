#pragma once

#include <cstdint>
#include <functional>

#include "punctual/core/time.hpp"

namespace punctual {

/// What the simulator charges for one step of a job.
inline constexpr std::chrono::nanoseconds step_time = 10ns;

/// A second core, for work of over a millisecond, such as planning. Live it is a thread. The simulator does the work at
/// once and keeps the result back for `step_time` a step, so that it is neither free nor different from run to run.
///
///     auto plan = std::make_shared<Plan>();
///     worker.start([plan, survey] { return make_plan(survey, *plan); },
///                  [this, plan](Instant now) { adopt(now, *plan); });
class Worker {
public:
    /// Touches only what it owns, or shares with its `Done` alone. It returns its steps: a count that depends only on
    /// its input, such as its inner loops' turns, weighted so that a real core takes at most `step_time` for one.
    using Job = std::function<std::uint64_t()>;
    /// A call into the logic like any other. It never comes from within `start`, or after the node has stopped.
    using Done = std::function<void(Instant now)>;

    virtual ~Worker() = default;
    /// Jobs run one at a time, in this order.
    virtual void start(Job job, Done done) = 0;
};

}  // namespace punctual
