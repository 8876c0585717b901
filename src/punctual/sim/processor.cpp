#include "punctual/sim/processor.hpp"

#include "punctual/core/check.hpp"

namespace punctual::sim {

Processor::Processor(Agenda& agenda, Process& process)
    : agenda_(agenda), process_(process), timer_(agenda, [this] { finish(); }) {}

void Processor::lose_power() {
    time_left_.clear();
    timer_.set(end_of_time);
}

void Processor::on_paused(bool paused) {
    if (!paused) return begin_first();
    if (!time_left_.empty()) time_left_.front() = timer_.due() - agenda_.now();
    timer_.set(end_of_time);
}

void Processor::start(Job job) {
    const Duration charge = job();
    check(charge >= 0us, "a job charges no less than nothing");
    time_left_.push_back(charge);
    if (time_left_.size() == 1) begin_first();
}

void Processor::begin_first() {
    if (!time_left_.empty()) timer_.set(agenda_.now() + time_left_.front());
}

void Processor::finish() {
    time_left_.pop_front();
    begin_first();
    process_.call([this](Instant now) { host_->on_job_done(now); });
}

}  // namespace punctual::sim
