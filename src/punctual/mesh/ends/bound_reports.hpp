#pragma once

#include "punctual/mesh/ends/forecast.hpp"

namespace punctual::mesh {

/// Says when a slow sensor must report, for the controller to know whether its bound fits at its own q. Readings and
/// heartbeats have no room for that. The *doubt* here is a `PathReport::strict_verdict` other than `fits`.
class BoundReports {
public:
    /// Takes the router's word as it is now, and returns the strict verdict to tell.
    Verdict follow(Instant now, const PathReport& path) {
        const bool moved = path.via != told_.via || path.hops != told_.hops;
        moved_at_ = moved ? std::min(moved_at_, now) : never;
        verdict_ = forecast_.follow(now, path.strict_verdict);
        return verdict_;
    }
    void on_report(Instant now, const PathReport& path) {
        told_ = path;
        told_at_ = now;
        moved_at_ = never;
        if (path.strict_verdict != Verdict::fits) doubt_told_at_ = now;
    }

    /// Whether there is a doubt that the controller does not know of, or knows of only for another path.
    [[nodiscard]] bool is_urgent(Instant now) const {
        return verdict_ != Verdict::fits &&
               (told_.strict_verdict == Verdict::fits || moved_at_ <= now - Forecast::time_to_give_up);
    }
    /// When a flow that is not admitted reports again. A controller that has just started must learn of a doubt, and
    /// the end of one is told twice, since a report may be lost.
    [[nodiscard]] Instant repeat_due() const {
        return told_at_ < doubt_told_at_ + 2 * repeat_gap ? told_at_ + repeat_gap : never;
    }

private:
    /// With the wait for the next reading or heartbeat, this is within the 4 s of a controller's first trial.
    static constexpr Duration repeat_gap = 2500ms;

    Forecast forecast_;
    Verdict verdict_ = Verdict::fits;
    PathReport told_;
    Instant told_at_;
    Instant doubt_told_at_ = Instant::min();
    Instant moved_at_ = never;  ///< Since when the path has not been the one that was told.
};

}  // namespace punctual::mesh
