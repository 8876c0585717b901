#include "punctual/sim/processor.hpp"

#include <atomic>
#include <future>
#include <mutex>

#include "punctual/core/check.hpp"
#include "punctual/sim/cores.hpp"

namespace punctual::sim {

class Processor::Computation {
public:
    Computation(Job job, Cores* spare) {
        std::unique_lock core =
            spare != nullptr ? std::unique_lock(*spare, std::try_to_lock) : std::unique_lock<Cores>();
        if (!core) {
            compute(job);
            return;
        }
        thread_ = std::async(std::launch::async, [this, job = std::move(job), core = std::move(core)]() mutable {
            const std::unique_lock held = std::move(core);
            compute(job);
        });
    }

    /// Of the job's charge, which it is once the job has ended.
    [[nodiscard]] Duration least() const { return least_; }

    /// Waits until it is known whether the job charges more than this.
    bool outlasts(Duration time) {
        // Waking for each word of progress would cost as much as the job's steps.
        while (least() <= time && thread_.valid()) {
            if (thread_.wait_for(2ms) == std::future_status::ready) join();
        }
        return least() > time;
    }

    void join() {
        if (thread_.valid()) thread_.get();
    }

private:
    void compute(const Job& job) {
        const JobProgress raise = [this](Duration least) {
            least_.store(std::max(least, least_.load()), std::memory_order_relaxed);
        };
        const Duration charge = job(raise);
        check(charge >= 0us, "a job charges no less than nothing");
        raise(charge);
    }

    std::atomic<Duration> least_{};
    std::future<void> thread_;  ///< Last, since its destructor waits for the job.
};

Processor::Processor(Agenda& agenda, Process& process, Cores* spare)
    : agenda_(agenda), process_(process), spare_(spare), timer_(agenda, [this] { on_timer(); }) {
    // How often the timer is set depends on the threads, so that must not decide its turn.
    timer_.go_first();
}

Processor::~Processor() = default;

void Processor::lose_power() {
    jobs_.clear();
    follow_first();
}

void Processor::on_paused(bool paused) {
    if (paused) {
        paused_at_ = agenda_.now();
        return timer_.set(end_of_time);
    }
    first_began_ += agenda_.now() - paused_at_;
    follow_first();
}

void Processor::join_threads() {
    for (Computation& job : jobs_) job.join();
}

void Processor::start(Job job) {
    jobs_.emplace_back(std::move(job), spare_);
    if (jobs_.size() > 1) return;
    first_began_ = agenda_.now();
    follow_first();
}

void Processor::follow_first() { timer_.set(jobs_.empty() ? end_of_time : first_began_ + jobs_.front().least()); }

void Processor::on_timer() {
    if (jobs_.front().outlasts(agenda_.now() - first_began_)) return follow_first();
    jobs_.pop_front();
    first_began_ = agenda_.now();
    follow_first();
    process_.call([this](Instant now) { host_->on_job_done(now); });
}

}  // namespace punctual::sim
