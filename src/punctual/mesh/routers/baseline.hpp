#pragma once

#include "punctual/mesh/forward/holding.hpp"
#include "punctual/mesh/routers/expected_tries.hpp"

namespace punctual::mesh {

/// What both baselines add to their papers: they hold messages to fill frames, by the default router's own rule. So a
/// comparison with them does not credit holding to the routing. journal/baselines.md has the figures.
class Baseline : public Router {
public:
    void on_arrival(Instant now, const Message& message, bool own) final { holding_.on_arrival(now, message, own); }

    Instant hold_until(const Outlook& outlook) final {
        const Way& way = outlook.ways.front();
        const double mean_ms = std::min(ms_per_try * slow_etx(way), most_hop_ms * (way.advert.hops + 1));
        return holding_.release(outlook, from_ms(need_per_mean * mean_ms + need_per_root * std::sqrt(mean_ms) + need_ms), is_crowded());
    }

private:
    /// Turns a path's expected tries into its mean time. Chosen for the baselines' highest peak.
    static constexpr double ms_per_try = 4;
    /// The time that a message keeps for the rest of its way: enough for about 99 in 100.
    static constexpr double need_per_mean = 1.8;
    static constexpr double need_per_root = 4.3;
    static constexpr double need_ms = 3.5;
    /// If a slow path stopped the holding, frames would multiply and slow it further. So no hop counts for more.
    static constexpr double most_hop_ms = 6.8;

    Holding holding_;
};

}  // namespace punctual::mesh
