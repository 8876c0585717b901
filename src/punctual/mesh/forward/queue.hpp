#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/mesh/forward/rank.hpp"

namespace punctual::mesh {

/// A message that a node holds.
struct Queued {
    static constexpr std::uint8_t waiting = UINT8_MAX;

    Instant turn;  ///< The queue is in this order.
    Instant arrived;
    /// By the first slot that it had here, when it would have reached a gateway, or going down, left. `never` before.
    Instant planned_arrival = never;
    std::uint16_t bits = 0;  ///< What it takes as a frame's first.
    FlowRank rank = 0;
    Address from = broadcast;      ///< That, for one that starts here.
    std::uint8_t radio = waiting;  ///< The one that is sending it.
    std::uint8_t tries = 0;
    Address fitted = broadcast;       ///< The neighbour whose bound last fitted it.
    bool unfit = false;               ///< It has been counted as one that no bound fits.
    bool crowded_out = false;         ///< It has missed a turn for lack of room.
    Address first_tried = broadcast;  ///< The neighbour on whose hop its delay is measured.
    float unmeasured = 1;  ///< The chance that it is still here only, and not also beyond a lost acknowledgement.
    std::uint8_t deliveries = 0;             ///< If any, it is only waiting to go again.
    std::optional<bool> has_turn_to_borrow;  ///< Of a command that no clear window holds, once its lot is drawn.
    Message message;

    /// If so, its delay is part of the hop's statistics.
    [[nodiscard]] bool has_fitted() const { return fitted != broadcast; }
    [[nodiscard]] bool waits(Direction direction) const {
        return radio == waiting && message.goes_down() == (direction == Direction::down);
    }
};

/// All the messages that a node holds, in both directions, the most urgent first.
class Queue {
public:
    /// Is told of each message that is given up, before it goes.
    using OnLoss = std::function<void(Instant now, const Queued& item, DropReason reason)>;

    Queue(std::size_t capacity, DropSink& drops, OnLoss on_loss)
        : capacity_(capacity), drops_(drops), on_loss_(std::move(on_loss)) {}

    /// If it is full, the least important goes: a spare one, one that no bound fits, or one of the last rank.
    /// Proofs of life outlast all but the messages of vital flows.
    void push(Instant now, const Message& message, Address from);
    /// Gives up the waiting messages whose time is over. A vital reading goes on as a late one.
    void expire(Instant now);
    /// The radio's frame has ended. Its messages are gone, or wait again. Each goes until it has been delivered `times`
    /// times.
    void finish(std::size_t radio, bool delivered, int times);
    /// No neighbour's bound fits the message. It is counted once, and stays.
    void count_unfit(Queued& item);

    [[nodiscard]] std::span<Queued> items() { return items_; }
    [[nodiscard]] std::span<const Queued> items() const { return items_; }
    [[nodiscard]] std::size_t size() const { return items_.size(); }
    [[nodiscard]] std::size_t capacity() const { return capacity_; }
    /// Of those that wait.
    [[nodiscard]] Instant first_expiry() const;

private:
    void insert(Instant now, const Message& message, Address from);
    void give_up(Instant now, std::size_t place, DropReason reason);

    std::size_t capacity_;
    DropSink& drops_;
    OnLoss on_loss_;
    std::vector<Queued> items_;
};

}  // namespace punctual::mesh
