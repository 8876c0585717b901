#include "punctual/mesh/old/link/queue.hpp"

#include <algorithm>
#include <tuple>

#include "punctual/mesh/frame/receipts.hpp"

namespace punctual::mesh::old {
namespace {

/// Less than the shortest frame takes.
constexpr Duration least_useful_time = 1500us;
constexpr int most_tries_without_air = 2;

/// A valve on trial may make lower priorities give way, but no flow that is admitted at its own.
Late as_late(const Message& message) {
    if (!message.on_trial) return {.promised = 1, .priority = message.priority};
    if (message.priority == lowest_priority) return {};
    return {.promised = 1, .priority = static_cast<std::uint8_t>(message.priority + 1)};
}

}  // namespace

void Late::add(const Late& more) {
    if (more.promised > 0) priority = promised > 0 ? std::min(priority, more.priority) : more.priority;
    promised += more.promised;
    spare += more.spare;
}

void Queue::insert(const Queued& item) {
    const auto order = [](const Queued& queued) {
        // A spare reading's turn knows no priority, and a backlog of lesser ones would outlast its deadline.
        const Message& message = queued.message;
        const int spare_priority = message.kind == Kind::spare_reading ? message.priority : 0;
        return std::tuple(message.is_spare(), spare_priority, queued.yields, queued.turn);
    };
    // It holds one too many for a moment, which must not double its memory.
    if (items_.size() == capacity_) items_.reserve(capacity_ + 1);
    items_.insert(std::ranges::upper_bound(items_, order(item), {}, order), item);
}

void Queue::push(Instant now, const Message& message, Instant turn, Address from, bool yields) {
    if (!message.has_deadline() && !message.is_spare()) turn = std::min(turn, wanted_by(message));
    insert({.turn = turn, .arrived = now, .from = from, .yields = yields, .message = message});
    if (items_.size() <= capacity_) return;
    const auto least = std::ranges::max_element(items_, {}, [](const Queued& item) {
        const Message& held = item.message;
        // Losing a proof of life costs its flow far more than one miss.
        const bool ordinary = held.kind == Kind::reading || held.kind == Kind::command || held.kind == Kind::receipt;
        return std::tuple(item.radio == Queued::waiting, held.is_spare(), ordinary, item.yields, held.priority,
                          item.turn);
    });
    if (least->message.has_deadline() && !least->yields) late_.add(as_late(least->message));
    drops_.on_drop(least->message.flow, DropReason::queue_full);
    items_.erase(least);
}

void Queue::expire(Instant now) {
    for (std::size_t place = 0; place < items_.size();) {
        const Queued& item = items_[place];
        if (item.radio == Queued::waiting && item.message.expires - now < least_useful_time) {
            give_up(place, DropReason::expired_in_mesh);
        } else {
            ++place;
        }
    }
}

void Queue::give_up(std::size_t place, DropReason reason) {
    Queued item = items_[place];
    items_.erase(items_.begin() + static_cast<std::ptrdiff_t>(place));
    Message& message = item.message;
    if (on_loss_ && item.tries > 0 && !message.is_spare()) on_loss_(message);
    // A command that was tried often says more of its way than of the load, which only its gateway can hold back.
    const bool lacked_air = !message.goes_down() || (item.from == broadcast && item.tries <= most_tries_without_air);
    if (message.has_deadline() && lacked_air && !item.yields && reason != DropReason::no_route)
        late_.add(as_late(message));
    if (message.kind == Kind::spare_reading && reason != DropReason::no_route) ++late_.spare;
    if (message.kind != Kind::proof && message.kind != Kind::late_reading) drops_.on_drop(message.flow, reason);
    if (message.kind == Kind::vital_reading) {
        message.kind = Kind::late_reading;
        item.yields = false;
        message.expires += late_life;
        item.turn = std::min(item.turn, message.expires - late_life) + late_life / 4;
        insert(item);
    }
}

void Queue::finish(std::uint8_t radio, bool acknowledged) {
    if (acknowledged) {
        std::erase_if(items_, [&](const Queued& item) { return item.radio == radio; });
        return;
    }
    for (Queued& item : items_) {
        if (item.radio == radio) item.radio = Queued::waiting;
    }
}

bool Queue::holds(const Message& message) const {
    return std::ranges::any_of(items_, [&](const Queued& item) {
        return item.radio == Queued::waiting && item.message.tag == message.tag && item.message.flow == message.flow;
    });
}

}  // namespace punctual::mesh::old
