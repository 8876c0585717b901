#pragma once

#include <algorithm>
#include <utility>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// How much a node's waste counts. Where many light senders share a bottleneck, each wastes little of its own time
/// although its readings are late. So the weight rises for as long as too many are, and falls again when few are.
class Strain {
public:
    void on_reading() { excess_ -= bearable_share * per_late_reading; }
    void on_late(std::size_t readings) { excess_ += per_late_reading * static_cast<double>(readings); }

    double weight(Instant now, bool alarm) {
        const double forgotten =
            (alarm ? forgotten_per_s : calm_forgotten_per_s) * to_seconds(now - std::exchange(weighed_at_, now));
        excess_ = std::clamp(excess_ - forgotten, 0.0, free_excess + heaviest - 1);
        return 1 + std::max(0.0, excess_ - free_excess);
    }

private:
    static constexpr double bearable_share = 0.04;
    static constexpr double per_late_reading = 0.04;
    static constexpr double forgotten_per_s = 0.1;
    /// Or the weight would outlast an alarm by most of a minute.
    static constexpr double calm_forgotten_per_s = 0.4;
    /// About a dozen late readings, which one fade can cost.
    static constexpr double free_excess = 0.5;
    static constexpr double heaviest = 5;

    double excess_ = 0;
    Instant weighed_at_;
};

}  // namespace punctual::mesh
