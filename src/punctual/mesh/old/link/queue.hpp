#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh::old {

struct Queued {
    static constexpr std::uint8_t waiting = 0xff;

    Instant turn;  ///< The queue is served in rising order of this.
    Instant arrived;
    std::uint8_t radio = waiting;  ///< The one that is sending it now.
    std::uint16_t tries = 0;
    Address from{};       ///< `broadcast` if it starts here.
    bool yields = false;  ///< Its flow is being shed.
    Message message;
};

/// How many messages have run out of time for lack of air.
struct Late {
    std::size_t promised = 0;
    std::size_t spare = 0;      ///< Readings only.
    std::uint8_t priority = 0;  ///< The highest among the promised.

    void add(const Late& more);
};

/// The messages that a node holds, in the order in which they will go. Spare ones come after all others.
class Queue {
public:
    /// Is told of each message that is given up after tries that failed.
    using OnLoss = std::function<void(const Message& message)>;

    Queue(std::size_t capacity, DropSink& drops, OnLoss on_loss = {})
        : capacity_(capacity), drops_(drops), on_loss_(std::move(on_loss)) {}

    /// When the queue is full, the waiting message that matters least is dropped, which may be this one.
    void push(Instant now, const Message& message, Instant turn, Address from, bool yields = false);
    /// Drops waiting messages that have too little time left to cross a hop. Vital readings go on as late ones.
    void expire(Instant now);
    /// Drops the waiting message at this place, or lets it go on as a late reading.
    void give_up(std::size_t place, DropReason reason);
    /// They don't count as late.
    void drop_if(DropReason reason, std::predicate<Queued> auto unwanted) {
        std::erase_if(items_, [&](const Queued& item) {
            const bool drops = unwanted(item);
            if (drops) drops_.on_drop(item.message.flow, reason);
            return drops;
        });
    }
    /// Moves these behind all others that are not spare.
    void put_last(std::predicate<Message> auto unfit) {
        const auto end =
            std::ranges::find_if(items_, [](const Queued& item) { return item.message.is_spare() || item.yields; });
        if (std::none_of(items_.begin(), end, [&](const Queued& item) { return unfit(item.message); })) return;
        const auto first =
            std::stable_partition(items_.begin(), end, [&](const Queued& item) { return !unfit(item.message); });
        for (Queued& item : std::span(first, end)) item.turn = never - late_life;
    }
    /// Ends a radio's try. Its messages leave if they were acknowledged, and wait again if not.
    void finish(std::uint8_t radio, bool acknowledged);

    /// What it has given up since the last call.
    Late take_late_readings() { return std::exchange(late_, {}); }

    [[nodiscard]] bool holds(const Message& message) const;
    [[nodiscard]] std::span<Queued> items() { return items_; }
    [[nodiscard]] std::span<const Queued> items() const { return items_; }
    [[nodiscard]] std::size_t size() const { return items_.size(); }

private:
    void insert(const Queued& item);

    std::size_t capacity_;
    DropSink& drops_;
    OnLoss on_loss_;
    std::vector<Queued> items_;
    Late late_;
};

}  // namespace punctual::mesh::old
