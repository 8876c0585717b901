#include "punctual/python/inbox.hpp"

#include <algorithm>
#include <utility>

#include "punctual/host/host_clock.hpp"

namespace punctual::python {
namespace {

/// Several for each flow of the largest plant, in some 30 MB. Past it, the oldest is dropped and counted.
constexpr std::size_t most_changes = 100'000;

}  // namespace

void Inbox::put(Event event) {
    const std::lock_guard lock(mutex_);
    if (auto* reading = std::get_if<FlowReading>(&event)) return readings_.push_back(std::move(*reading));
    if (const auto* change = std::get_if<NamedStatus>(&event);
        change != nullptr && change->status.state != FlowState::closed)
        states_[change->status.flow] = change->status.state;
    if (changes_.size() == most_changes) {
        changes_.pop_front();
        ++losses_.lost_changes;
    }
    changes_.push_back(std::move(event));
}

std::vector<Reading> Inbox::take_expired() {
    const std::lock_guard lock(mutex_);
    const Instant now = host::machine_clock().now();
    std::erase_if(readings_, [&](const FlowReading& waiting) {
        if (now > waiting.reading.expires) expire(waiting.reading);
        return now > waiting.reading.expires;
    });
    return std::exchange(expired_, {});
}

std::map<FlowId, int> Inbox::backlogs(Instant before) {
    const std::lock_guard lock(mutex_);
    std::map<FlowId, int> counts;
    for (const FlowReading& waiting : readings_) {
        if (waiting.reading.handed_over < before || counts.contains(waiting.reading.flow))
            ++counts[waiting.reading.flow];
    }
    return counts;
}

void Inbox::count_late(std::uint64_t readings) {
    const std::lock_guard lock(mutex_);
    losses_.late_readings += readings;
}

void Inbox::forget(const std::set<FlowId>& flows) {
    const std::lock_guard lock(mutex_);
    std::erase_if(readings_, [&](const FlowReading& waiting) {
        return !waiting.reading.promised && flows.contains(waiting.reading.flow);
    });
}

std::optional<Event> Inbox::take(bool with_changes) {
    const std::lock_guard lock(mutex_);
    std::optional<Event> next;
    if (with_changes && !changes_.empty()) {
        next = std::move(changes_.front());
        changes_.pop_front();
    }
    for (; !next && !readings_.empty(); readings_.pop_front()) {
        if (host::machine_clock().now() > readings_.front().reading.expires) {
            expire(readings_.front().reading);
        } else {
            FlowReading& due = readings_.front();
            // Changes overtake readings, and none may be called good once its flow's mark has been given.
            if (const auto state = states_.find(due.reading.flow); state != states_.end()) due.state = state->second;
            next = std::move(due);
        }
    }
    return next;
}

void Inbox::wait(std::span<Inbox* const> inboxes, bool with_changes, Duration patience) {
    const auto is_filled = [&](const Inbox* inbox) {
        return !inbox->readings_.empty() || (with_changes && !inbox->changes_.empty());
    };
    std::unique_lock lock(inboxes.front()->mutex_);
    inboxes.front()->filled_.wait_for(lock, patience, [&] { return std::ranges::any_of(inboxes, is_filled); });
}

Inbox::Losses Inbox::losses() {
    const std::lock_guard lock(mutex_);
    return losses_;
}

void Inbox::expire(const Reading& reading) {
    expired_.push_back(reading);
    ++losses_.late_readings;
}

}  // namespace punctual::python
