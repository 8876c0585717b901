#include "punctual/mesh/forward/queue.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "punctual/core/status_timing.hpp"
#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/mesh/frame/receipts.hpp"

namespace punctual::mesh {
namespace {

Instant turn_of(const Message& message) {
    // A bundle's first receipt has already spent half of the time that its controller allows.
    return message.bundled ? message.expires - notice_life + timing::prompt_proof : wanted_by(message);
}

}  // namespace

void Queue::insert(Instant now, const Message& message, Address from) {
    // It holds one too many for a moment, which must not double its memory.
    if (items_.size() == capacity_) items_.reserve(capacity_ + 1);
    const Instant turn = turn_of(message);
    // The list's own header takes two bits at most.
    const auto bits = static_cast<std::uint16_t>(encoded_bits(message) + 2);
    const auto item = items_.insert(
        std::ranges::upper_bound(items_, turn, {}, &Queued::turn),
        {.turn = turn, .arrived = now, .bits = bits, .rank = rank_of(message), .from = from, .message = message});
    item->message.merged = false;
}

void Queue::push(Instant now, const Message& message, Address from) {
    insert(now, message, from);
    if (items_.size() <= capacity_) return;
    const auto least = std::ranges::max_element(items_, {}, [](const Queued& item) {
        const Message& held = item.message;
        // Losing a proof of life costs its flow far more than one miss. But no lesser flow may cost a vital one.
        const bool ordinary = held.kind == Kind::reading || held.kind == Kind::command || held.kind == Kind::receipt;
        return std::tuple(item.radio == Queued::waiting, item.deliveries > 0, held.is_spare(),
                          item.unfit || !is_vital(held), ordinary, item.unfit, item.rank, item.turn);
    });
    give_up(now, least - items_.begin(), DropReason::queue_full);
}

void Queue::give_up(Instant now, std::size_t place, DropReason reason) {
    const Queued& item = items_[place];
    if (item.deliveries == 0) on_loss_(now, item, reason);
    const Kind kind = item.message.kind;
    if (item.deliveries == 0 && kind != Kind::proof && kind != Kind::late_reading)
        drops_.on_drop(item.message.flow, reason);
    items_.erase(items_.begin() + static_cast<std::ptrdiff_t>(place));
}

void Queue::expire(Instant now) {
    for (std::size_t place = 0; place < items_.size();) {
        if (items_[place].radio != Queued::waiting || items_[place].message.expires > now) {
            ++place;
            continue;
        }
        Message message = items_[place].message;
        const Address from = items_[place].from;
        give_up(now, place, DropReason::expired_in_mesh);
        if (message.kind != Kind::vital_reading) continue;
        message.kind = Kind::late_reading;
        message.expires += late_life;
        insert(now, message, from);
    }
}

void Queue::finish(std::size_t radio, bool delivered, int times) {
    if (delivered)
        std::erase_if(items_, [&](const Queued& item) { return item.radio == radio && item.deliveries + 1 >= times; });
    for (Queued& item : items_) {
        if (item.radio != radio) continue;
        item.radio = Queued::waiting;
        item.deliveries += delivered ? 1 : 0;
    }
}

void Queue::count_unfit(Queued& item) {
    if (item.deliveries == 0 && !std::exchange(item.unfit, true))
        drops_.on_drop(item.message.flow, DropReason::no_bound_fits);
}

Instant Queue::first_expiry() const {
    Instant first = never;
    for (const Queued& item : items_) {
        if (item.radio == Queued::waiting) first = std::min(first, item.message.expires);
    }
    return first;
}

}  // namespace punctual::mesh
