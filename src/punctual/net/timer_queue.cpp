#include "punctual/net/timer_queue.hpp"

#include <algorithm>
#include <asio/post.hpp>
#include <boost/scope_exit.hpp>
#include <utility>

namespace punctual::net {

void TimerQueue::set(Entry& entry, MachineTime when) {
    if (when == (entry.place_ ? heap_[*entry.place_].when : MachineTime::max())) return;
    if (when == MachineTime::max()) {
        const std::size_t place = *std::exchange(entry.place_, std::nullopt);
        const Due last = heap_.back();
        heap_.pop_back();
        if (place < heap_.size()) sift(place, last);
    } else {
        if (!entry.place_) heap_.emplace_back();
        sift(entry.place_.value_or(heap_.size() - 1), {when, ++serial_, &entry});
    }
    if (first() != alarm_at_) review_soon();
}

void TimerQueue::sift(std::size_t place, const Due& due) {
    const auto take_from = [&](std::size_t other) {
        (heap_[place] = heap_[other]).entry->place_ = place;
        place = other;
    };
    while (place > 0 && due < heap_[(place - 1) / 2]) take_from((place - 1) / 2);
    for (std::size_t child = 2 * place + 1; child < heap_.size(); child = 2 * place + 1) {
        if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
        if (!(heap_[child] < due)) break;
        take_from(child);
    }
    (heap_[place] = due).entry->place_ = place;
}

void TimerQueue::review_soon() {
    if (is_shut_down_ || std::exchange(will_review_, true)) return;
    asio::post(context_, [this] { review(); });
}

void TimerQueue::review() {
    const MachineTime now = machine_now();
    if (first() <= now) {
        // The next review is posted after the handler's writes, even if it throws. It may destroy its own timer.
        BOOST_SCOPE_EXIT_ALL(this) {
            will_review_ = false;
            review_soon();
        };
        const std::shared_ptr<Entry> entry = heap_.front().entry->shared_from_this();
        set(*entry, MachineTime::max());
        return entry->handler_();
    }
    will_review_ = false;
    if (first() == std::exchange(alarm_at_, first())) return;
    if (alarm_at_ == MachineTime::max()) return void(alarm_.cancel());
    alarm_.expires_after(std::min<Duration>(alarm_at_ - now, 1h));
    alarm_.async_wait([this](std::error_code error) {
        if (error) return;
        alarm_at_ = MachineTime::max();
        if (!std::exchange(will_review_, true)) review();
    });
}

}  // namespace punctual::net
