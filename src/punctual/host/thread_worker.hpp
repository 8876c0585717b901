#pragma once

#include <deque>
#include <future>

#include "punctual/core/worker.hpp"
#include "punctual/host/host_clock.hpp"

namespace punctual::host {

/// Runs each job on a thread, and its `Done` on the loop's. What a job throws leaves through the loop.
class ThreadWorker final : public Worker {
public:
    explicit ThreadWorker(Waker& waker) : waker_(waker) {}

    void start(Job job, Done done) override;
    /// Begins no further job, so that it becomes idle.
    void close() { closed_ = true; }
    /// Whether it has no thread, as a fork needs.
    [[nodiscard]] bool idle() const { return !running_.valid(); }

private:
    void carry_on();
    void finish(const Done& done);

    Waker& waker_;
    std::deque<std::pair<Job, Done>> waiting_;
    bool closed_ = false;
    std::shared_ptr<bool> alive_ = std::make_shared<bool>();  ///< What was posted to the loop may outlive this.
    std::future<void> running_;
};

}  // namespace punctual::host
