#include "punctual/air/host_queue.hpp"

#include <algorithm>

namespace punctual {

HostQueue::HostQueue(const Layout& layout, Duration delay, AirListener& listener)
    : layout_(layout),
      delay_(delay),
      listener_(listener),
      buffers_used_(layout.radios()),
      paused_(layout.devices()),
      held_(layout.devices()) {}

void HostQueue::push(TrueTime now, RadioId radio, RadioEvent event) {
    if (std::holds_alternative<Reception>(event)) ++buffers_used_[radio];
    make_room();
    queue_.push_back({now + delay_, radio, layout_.place_of(radio), std::move(event)});
}

bool HostQueue::tell_next(TrueTime now) {
    Entry entry = std::move(queue_.front());
    queue_.pop_front();
    // After a rush, such as the cold start's, a ring that stayed large would walk through cold memory.
    if (queue_.capacity() > roomy && queue_.size() < queue_.capacity() / 8) queue_.set_capacity(queue_.capacity() / 2);
    const RadioPlace place = entry.place;
    if (paused_[place.device]) {
        held_[place.device].push_back(std::move(entry));
        return false;
    }
    if (const auto* reception = std::get_if<Reception>(&entry.event)) {
        --buffers_used_[entry.radio];
        listener_.on_frame(now, place, *reception);
    } else if (const auto* result = std::get_if<TransmitResult>(&entry.event)) {
        listener_.on_transmit_done(now, place, *result);
    } else if (const auto* failure = std::get_if<WindowFailure>(&entry.event)) {
        listener_.on_window_failed(now, place, *failure);
    } else {
        const Energy& energy = std::get<Energy>(entry.event);
        listener_.on_energy(now, place, energy.channel, energy.dbm);
    }
    return true;
}

void HostQueue::set_paused(std::size_t device, bool paused, TrueTime now) {
    paused_[device] = paused;
    if (paused) return;
    for (auto& held = held_[device]; !held.empty(); held.pop_back()) {
        held.back().due = now;
        make_room();
        queue_.push_front(std::move(held.back()));
    }
}

void HostQueue::forget(std::size_t device) {
    const auto is_its = [&](const Entry& entry) { return entry.place.device == device; };
    queue_.erase(std::remove_if(queue_.begin(), queue_.end(), is_its), queue_.end());
    held_[device].clear();
    std::fill(buffers_used_.begin() + layout_.first_radio(device), buffers_used_.begin() + layout_.end_radio(device),
              0);
}

void HostQueue::make_room() {
    if (queue_.full()) queue_.set_capacity(2 * queue_.capacity() + 16);
}

}  // namespace punctual
