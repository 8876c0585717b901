#pragma once

#include <algorithm>
#include <utility>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// When a node whose own flows are failing looks for better ways. What it knows may date from a fault, and routine
/// news is minutes apart. Some flows fail for good, so it looks ever more seldom after each upset of its route.
class Unrest {
public:
    explicit Unrest(Instant now) { on_upset(now); }

    void on_upset(Instant now) {
        upset_at_ = now;
        looked_at_ = now;
    }
    void on_trouble() { troubled_ = true; }
    /// Commands rest on a faint link. The first looks then come sooner.
    void on_risk() { at_risk_ = true; }

    /// Call this once a second. True if it is time to look. A crowd explains trouble, unless an upset was recent.
    bool on_second(Instant now, bool crowded) {
        const bool at_risk = std::exchange(at_risk_, false);
        const bool troubled = std::exchange(troubled_, false) || at_risk;
        const Duration rest =
            std::clamp<Duration>(looked_at_ - upset_at_, at_risk ? first_rest_at_risk : first_rest, longest_rest);
        if (!troubled || now < looked_at_ + rest || (crowded && now > upset_at_ + recent)) return false;
        looked_at_ = now;
        return true;
    }

private:
    static constexpr Duration first_rest = 8s;
    static constexpr Duration first_rest_at_risk = 2s;
    static constexpr Duration longest_rest = 300s;
    static constexpr Duration recent = 45s;

    Instant upset_at_;
    Instant looked_at_;
    bool at_risk_ = false;
    bool troubled_ = false;
};

}  // namespace punctual::mesh::old
