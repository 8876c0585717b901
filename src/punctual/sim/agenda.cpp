#include "punctual/sim/agenda.hpp"

#include <algorithm>

namespace punctual::sim {
namespace {
constexpr std::size_t fan_out = 4;
}

Timer::~Timer() {
    if (place_ != unlisted) agenda_.remove(*this);
}

Agenda::Agenda() : actions_timer_(*this, [this] { run_first_action(); }) {}

void Agenda::step() {
    Timer& timer = *heap_.front().timer;
    now_ = timer.listed_for_;
    if (timer.due_ == now_) {
        // It stays listed while it runs: most actions set their timer again, and one move in the heap then does.
        timer.due_ = end_of_time;
        timer.action_();
    }
    if (timer.due_ == end_of_time) {
        remove(timer);
    } else {
        list(timer);
    }
}

void Agenda::run_until(TrueTime time) {
    while (next() <= time) step();
    now_ = std::max(now_, time);
}

void Agenda::at(TrueTime time, std::function<void()> action) {
    actions_.emplace(std::max(time, now_), std::move(action));
    actions_timer_.set(actions_.begin()->first);
}

void Agenda::run_first_action() {
    actions_.extract(actions_.begin()).mapped()();
    if (!actions_.empty()) actions_timer_.set(actions_.begin()->first);
}

void Agenda::list(Timer& timer) {
    if (timer.place_ == Timer::unlisted) {
        timer.place_ = heap_.size();
        heap_.emplace_back();
    }
    timer.listed_for_ = timer.due_;
    if (timer.turn_ >= 0) timer.turn_ = ++turns_;
    settle(timer.place_, {timer.due_, &timer});
}

void Agenda::remove(Timer& timer) {
    const Entry last = heap_.back();
    heap_.pop_back();
    if (last.timer != &timer) settle(timer.place_, last);
    timer.place_ = Timer::unlisted;
    timer.listed_for_ = end_of_time;
}

void Agenda::settle(std::size_t place, Entry entry) {
    while (place > 0 && entry < heap_[(place - 1) / fan_out]) {
        const std::size_t parent = (place - 1) / fan_out;
        put(place, heap_[parent]);
        place = parent;
    }
    for (std::size_t first = place * fan_out + 1; first < heap_.size(); first = place * fan_out + 1) {
        std::size_t least = first;
        const std::size_t end = std::min(first + fan_out, heap_.size());
        for (std::size_t child = first + 1; child < end; ++child) {
            least = heap_[child] < heap_[least] ? child : least;
        }
        if (entry < heap_[least]) break;
        put(place, heap_[least]);
        place = least;
    }
    put(place, entry);
}

void Agenda::put(std::size_t place, Entry entry) {
    heap_[place] = entry;
    entry.timer->place_ = place;
}

}  // namespace punctual::sim
