#include "punctual/host/thread_worker.hpp"

namespace punctual::host {

void ThreadWorker::start(Job job, Done done) {
    waiting_.emplace_back(std::move(job), std::move(done));
    carry_on();
}

void ThreadWorker::carry_on() {
    if (closed_ || !idle() || waiting_.empty()) return;
    std::packaged_task<std::uint64_t()> job(std::move(waiting_.front().first));
    auto then = [this, alive = std::weak_ptr(alive_), outcome = job.get_future().share(),
                 done = std::move(waiting_.front().second)] {
        if (alive.expired()) return;
        running_.get();
        outcome.get();
        finish(done);
    };
    waiting_.pop_front();
    running_ =
        std::async(std::launch::async, [&loop = waker_.loop(), job = std::move(job), then = std::move(then)]() mutable {
            job();
            loop.post(std::move(then));
        });
}

void ThreadWorker::finish(const Done& done) {
    carry_on();
    waker_.enter(done);
}

}  // namespace punctual::host
