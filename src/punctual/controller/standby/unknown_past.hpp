#pragma once

#include <algorithm>

#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::control {

/// Misses that no checkpoint shows may have spent a flow's whole budget, until a window of messages has followed them.
class UnknownPast {
public:
    /// The gateways may have lost this flow's checkpoints. A controller that had read them, and has not been away, has
    /// lost nothing. Both return true for a loss that is news.
    bool on_loss(std::uint32_t loss, bool had_read) {
        if (loss <= since_.loss) return false;
        since_ = {loss, had_read ? since_.to_come : whole_window};
        return true;
    }
    bool on_saved(const SinceLoss& saved) {
        if (saved.loss == since_.loss) since_.to_come = std::min(since_.to_come, saved.to_come);
        if (saved.loss <= since_.loss) return false;
        since_ = saved;
        return true;
    }
    /// While this controller had no majority, others may have promised.
    void on_return() { unread_ = whole_window; }
    /// Returns true if that is progress worth saving. A run of misses counts as one: it may be older than the unknown.
    bool on_messages(std::int64_t messages) {
        const auto less = [&](std::uint16_t left) {
            return static_cast<std::uint16_t>(left - std::min<std::int64_t>({left, messages, 1}));
        };
        const auto steps = [](std::uint16_t left) { return (left + saving_step - 1) / saving_step; };
        unread_ = less(unread_);
        const std::uint16_t before = std::exchange(since_.to_come, less(since_.to_come));
        return steps(before) != steps(since_.to_come);
    }

    [[nodiscard]] const SinceLoss& since_loss() const { return since_; }
    /// The checkpoints that this controller has yet to read could still matter.
    [[nodiscard]] bool within_reach_of_unread() const { return unread_ > 0; }

private:
    static constexpr std::uint16_t whole_window = window_messages - 1;
    static constexpr int saving_step = 100;

    SinceLoss since_;
    std::uint16_t unread_ = whole_window;
};

}  // namespace punctual::control
