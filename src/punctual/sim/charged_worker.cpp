#include "punctual/sim/charged_worker.hpp"

namespace punctual::sim {

ChargedWorker::ChargedWorker(Agenda& agenda, Process& owner)
    : agenda_(agenda), owner_(owner), timer_(agenda, [this] { finish_first(); }) {}

void ChargedWorker::start(Job job, Done done) {
    charges_.push_back({std::chrono::ceil<Duration>(static_cast<std::int64_t>(job()) * step_time), std::move(done)});
    carry_on();
}

void ChargedWorker::set_paused(bool paused) {
    if (!paused) return carry_on();
    if (timer_.due() != end_of_time) charges_.front().left = timer_.due() - agenda_.now();
    timer_.set(end_of_time);
}

void ChargedWorker::forget() {
    charges_.clear();
    timer_.set(end_of_time);
}

void ChargedWorker::carry_on() {
    if (!charges_.empty() && timer_.due() == end_of_time) timer_.set(agenda_.now() + charges_.front().left);
}

void ChargedWorker::finish_first() {
    const Done done = std::move(charges_.front().done);
    charges_.pop_front();
    carry_on();
    owner_.call(done);
}

}  // namespace punctual::sim
