#pragma once

#include <cmath>
#include <optional>

#include "punctual/mesh/plan/plan_runner.hpp"
#include "punctual/mesh/plan/survey.hpp"

namespace punctual::mesh {

/// Finds that a node has stopped losing frames, if it lost many from all its neighbours during the survey. That took
/// only seconds, and every later plan would otherwise shun the node's links.
class HearingCheck {
public:
    /// During the survey. Damage spares most acknowledgements, so they do not show that it has ended.
    void on_damaged_frame() { has_seen_damage_ = true; }

    /// Call it after the survey. `surveyed_share` gives the share that arrived of the strong links' beacons.
    void review(Instant now, CleanRun run, auto surveyed_share) {
        if (!share_) share_ = surveyed_share();
        if (*share_ > lossy_delivery || mended_at_ != Instant::min()) return;
        const std::int64_t length = has_seen_damage_ ? std::min(run.tries, run.frames) : run.tries;
        if (std::pow(std::max(*share_, least_share), length) < luck) mended_at_ = now;
    }
    /// `Instant::min()` until that is found.
    [[nodiscard]] Instant mended_at() const { return mended_at_; }

private:
    /// The chance of such a run while the loss lasts. A busy node begins several runs a second.
    static constexpr double luck = 1e-6;
    /// A worse loss may only have eased.
    static constexpr float least_share = 0.6F;

    std::optional<float> share_;
    bool has_seen_damage_ = false;
    Instant mended_at_ = Instant::min();
};

}  // namespace punctual::mesh
