#pragma once

#include "punctual/mesh/ends/forecast.hpp"

namespace punctual::mesh {

/// Says when a slow sensor must report, for the controller to know whether its bound fits at its own q. Readings and
/// heartbeats have no room for that. The *doubt* here is a `PathReport::strict_verdict` other than `fits`.
class BoundReports {
public:
    /// Takes the router's word as it is now, and steadies it: a doubt is of the path that was told, until the sensor
    /// has left that for longer than a passing detour takes.
    void follow(Instant now, PathReport& path, Duration deadline) {
        const bool moved = told_.hops > 0 && (path.via != told_.via || path.hops != told_.hops);
        moved_at_ = moved ? std::min(moved_at_, now) : never;
        const bool doubts_now = path.strict_verdict != Verdict::fits;
        // The doubt of a path that it has left must not be told of the new one.
        if (has_moved(now) && !doubts_now) forecast_ = {};
        if (doubts_now) doubted_at_ = now;
        // A bound that hovers at the deadline would otherwise get the flow marked again and again.
        const bool hovers = path.bound > scaled(deadline, clear_share) && now < doubted_at_ + hovering_time;
        if (!doubts_now && hovers && !has_moved(now) && verdict_ != Verdict::fits) path.strict_verdict = verdict_;
        path.strict_verdict = verdict_ = forecast_.follow(now, path.strict_verdict);
        if (moved && !has_moved(now) && verdict_ != Verdict::fits) {
            path.via = told_.via;
            path.hops = told_.hops;
        }
    }
    void on_report(Instant now, const PathReport& path) {
        if (path.via != told_.via || path.hops != told_.hops) moved_at_ = never;
        told_ = path;
        told_at_ = now;
        if (path.strict_verdict != Verdict::fits) doubt_told_at_ = now;
    }

    /// Whether there is a doubt that the controller does not know of, or knows of only for another path.
    [[nodiscard]] bool is_urgent(Instant now) const {
        return verdict_ != Verdict::fits && (told_.strict_verdict == Verdict::fits || has_moved(now));
    }
    /// Whether to tell of a new path that is in no doubt, so that the readings from now on count towards its proof.
    [[nodiscard]] bool has_settled(Instant now) const { return moved_at_ <= now - settling_time; }
    /// When a flow that is not admitted reports again. A controller that has just started must learn of a doubt, and
    /// the end of one is told twice, since a report may be lost.
    [[nodiscard]] Instant repeat_due() const {
        return told_at_ < doubt_told_at_ + 2 * repeat_gap ? told_at_ + repeat_gap : never;
    }

private:
    /// With the wait for the next reading or heartbeat, this is within the 4 s of a controller's first trial.
    static constexpr Duration repeat_gap = 2500ms;
    /// A change of plan moves many sensors at once, and the air is short for a few seconds after it.
    static constexpr Duration settling_time = 5s;
    /// A doubt ends when the bound is within this share of the deadline, or has fitted for as long as a hop's record.
    static constexpr double clear_share = 0.9;
    static constexpr Duration hovering_time = 16s;

    [[nodiscard]] bool has_moved(Instant now) const { return moved_at_ <= now - Forecast::time_to_give_up; }

    Forecast forecast_;
    Verdict verdict_ = Verdict::fits;
    PathReport told_;
    Instant told_at_;
    Instant doubted_at_ = Instant::min();
    Instant doubt_told_at_ = Instant::min();
    Instant moved_at_ = never;  ///< Since when the path has not been the one that was told.
};

}  // namespace punctual::mesh
