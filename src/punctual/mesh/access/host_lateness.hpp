#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// How much earlier than otherwise a host must plan to give its radio a timed order. It sees how late it is woken. How
/// long an order then takes, it learns only from those that come too late.
class HostLateness {
public:
    void on_wakeup(Duration late) {
        waking_ = std::clamp(waking_ + (late > waking_ ? rise : -fall), 0us, most);
        if (late <= most) worst_ = std::clamp(std::max(late, worst_ - fading), 0us, harmless);
    }
    void on_missed_order() { ordering_ = std::min(ordering_ + miss, most); }
    void on_timely_order() { ordering_ -= std::min(ordering_, relief); }
    void forget(Duration elapsed) { ordering_ -= std::min(ordering_, scaled(elapsed, forgetting)); }

    [[nodiscard]] Duration allowance() const { return std::clamp(waking_ + ordering_, worst_, most); }
    [[nodiscard]] bool wakes_late() const { return waking_ > 0us; }

private:
    /// These follow the 95th percentile.
    static constexpr Duration rise = 38us;
    static constexpr Duration fall = 2us;
    /// These settle at 3% of orders missed, or one in 5 s if that is more. No lead helps against a host's rare stalls,
    /// and one of over a millisecond costs every relayed message a cycle, since its frame is ordered before it comes.
    static constexpr Duration miss = 250us;
    static constexpr Duration relief = 8us;
    static constexpr double forgetting = 50e-6;
    /// A relay's slot leaves it this much more lead, and still time to hear its child's frame first. So up to here a
    /// host allows for the worst of its last few hundred wake-ups, without waiting to miss orders.
    static constexpr Duration harmless = 650us;
    static constexpr Duration fading = 1us;
    /// A host that is later than this is frozen, and a longer lead would only delay its messages.
    static constexpr Duration most = 3ms;

    Duration waking_{};
    Duration ordering_{};
    Duration worst_{};
};

}  // namespace punctual::mesh
