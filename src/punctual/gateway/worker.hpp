#pragma once

#include "punctual/core/job.hpp"

// The boundary between a gateway and the processor that does its long computations, off the data path.
namespace punctual {

/// Jobs run one after another, in the order of these calls. None is answered before the call returns, or once the
/// gateway has stopped.
class Worker {
public:
    virtual ~Worker() = default;
    virtual void start(Job job) = 0;
};

class WorkerHost {
public:
    virtual ~WorkerHost() = default;
    /// The oldest job that has not been answered has ended, and what it wrote may be read.
    virtual void on_job_done(Instant now) = 0;
};

}  // namespace punctual
