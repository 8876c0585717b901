#pragma once

#include <algorithm>
#include <array>

#include "punctual/core/status_timing.hpp"
#include "punctual/mesh/forward/path_delay.hpp"

// What a path's bound means for a flow and its messages.
namespace punctual::mesh {

/// The probability at which a flow's bound must fit, for its verdict to be `fits`. A path is feasible too if the flow's
/// own messages prove it, which a fast flow's do within a second or two. So that is held out only if half would be
/// late.
inline double verdict_q(double q, Duration pace) { return pace <= timing::telling_pace ? std::min(q, 0.5) : q; }

/// Whether relays can bound its messages at its own q. No other flow is admitted, and its messages travel as spare.
inline bool has_q_class(const FlowSpec& flow) { return miss_budget(flow.q) >= miss_budget(q_classes.back()); }

/// A path's bound for each of the `q_classes`.
class ClassBounds {
public:
    /// Stands for no bound. No message lives so long.
    static constexpr Duration none = 1h;

    /// Of a path that does not work.
    ClassBounds() { bounds_.fill(none); }
    explicit ClassBounds(const LateChances& chances) {
        std::ranges::transform(q_classes, bounds_.begin(), [&](double q) { return chances.bound(q).value_or(none); });
    }
    /// Of the same path with so much more base.
    [[nodiscard]] ClassBounds plus(Duration base) const {
        ClassBounds longer = *this;
        for (Duration& bound : longer.bounds_) bound = std::min(bound + base, none);
        return longer;
    }
    [[nodiscard]] Duration of(const Message& message) const { return bounds_.at(message.q_class); }
    [[nodiscard]] bool is_none() const { return bounds_.front() == none; }

private:
    std::array<Duration, q_classes.size()> bounds_{};
};

}  // namespace punctual::mesh
