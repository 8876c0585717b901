#pragma once

#include "punctual/mesh/old/forward/holding.hpp"
#include "punctual/mesh/old/routers/expected_tries.hpp"

namespace punctual::mesh::old {

/// What both baselines add to their papers: they hold messages to fill frames, by the default router's own rule. So a
/// comparison with them does not credit holding to the routing. journal/baselines.md has the figures.
class Baseline : public Router {
public:
    void on_arrival(Instant now, const Message& message, bool own) final { holding_.on_arrival(now, message, own); }

    Instant hold_until(const Outlook& outlook) final {
        const Way& way = outlook.ways.front();
        const Duration need = need_by_contention(ms_per_try * slow_etx(way), way.advert.hops + 1);
        return holding_.release(outlook, need, is_crowded());
    }

private:
    /// Turns a path's expected tries into its mean time. Chosen for the baselines' highest peak.
    static constexpr double ms_per_try = 4;

    Holding holding_;
};

}  // namespace punctual::mesh::old
