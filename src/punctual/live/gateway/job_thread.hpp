#pragma once

#include <deque>
#include <future>

#include "punctual/gateway/worker.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// Runs a gateway's jobs, each on a thread that gives way to the loop's and ends with the job.
/// Its destructor waits for the job that is running, and the loop must not run after that.
class JobThread final : public Worker {
public:
    /// The loop calls `on_done` after each job. What a job throws leaves through the loop instead.
    JobThread(net::Loop& loop, std::function<void()> on_done) : loop_(loop), on_done_(std::move(on_done)) {}

    void start(Job job) override;
    /// While it is held, no job begins.
    void hold(bool held);
    /// Whether it has no thread, so that the process may fork.
    [[nodiscard]] bool idle() const { return !running_.valid(); }

private:
    void begin_next();
    void finish();

    net::Loop& loop_;
    std::function<void()> on_done_;
    std::deque<Job> waiting_;
    bool held_ = false;
    std::future<void> running_;
};

}  // namespace punctual::live
