#pragma once

#include <functional>
#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh::old {

/// Where lesser commands wait for their ration. It is no part of the queue, so they take no place from a promise that
/// ranks higher.
class Anteroom {
public:
    struct Guest {
        Message command;
        Address from{};
        Instant leaves_by;  ///< Or the rest of its way would have under half of the time that it came with.
    };

    Anteroom(std::size_t capacity, DropSink& drops) : capacity_(capacity), drops_(drops) {}

    /// If it is full, the command of the lowest priority that could wait longest is dropped.
    void add(Instant now, const Message& command, Address from);
    [[nodiscard]] bool holds(FlowId flow) const;
    /// Offers the oldest command of each flow to `takes`, the most pressed first. Drops those that can't wait longer.
    void release(Instant now, const std::function<bool(const Guest&)>& takes);
    /// When to call `release` again.
    [[nodiscard]] Instant due() const { return guests_.empty() ? never : due_; }
    [[nodiscard]] std::size_t size() const { return guests_.size(); }

private:
    std::size_t capacity_;
    DropSink& drops_;
    std::vector<Guest> guests_;  ///< In order of `leaves_by`.
    Instant due_ = Instant::min();
};

}  // namespace punctual::mesh::old
