#pragma once

#include <algorithm>
#include <utility>

#include "punctual/core/evidence.hpp"

namespace punctual::mesh {

/// Counts a flow's readings in a row that went on a path that fitted, or under a promise.
///
/// A mark ends the row, unless the path changes at about that time. The failure then was the old path's.
///
/// A flow that is held out can begin no row. So if a later path is only just too slow, the flow gets its best row back,
/// once, and with that a trial.
class CleanRecord {
public:
    /// A flow that missed as often as it may would have missed by now.
    [[nodiscard]] bool is_proven(double q) const { return static_cast<double>(readings_) * (1 - q) >= 1; }

    void on_unmarked_reading() {
        if (readings_++ == 0) given_back_ = 0;
    }
    void on_mark(Instant now) {
        if (now < changed_at_ + time_to_repair || readings_ == 0) return;
        before_mark_ = std::exchange(readings_, 0);
        best_row_ = std::max(best_row_, before_mark_ - given_back_);
        marked_at_ = now;
    }
    void on_path(Instant now, const PathReport& path) {
        const std::pair<std::optional<Address>, int> way(path.via, path.hops);
        if (std::exchange(way_, way) == way) return;
        changed_at_ = now;
        if (now < marked_at_ + time_to_repair) readings_ = std::max(readings_, before_mark_);
    }
    /// Takes the path with the verdict that the controller is told.
    void on_verdict(Instant now, const PathReport& path, Duration deadline) {
        const bool is_near =
            path.verdict == Verdict::path_too_slow && path.bound && *path.bound <= scaled(deadline, near_bound);
        near_since_ = is_near ? std::min(near_since_, now) : never;
        if (std::max(near_since_, changed_at_) > now - patience || changed_at_ <= marked_at_ || best_row_ <= readings_)
            return;
        readings_ = given_back_ = std::exchange(best_row_, 0);
        // The flow stays marked until the controller has heard, as after a repair.
        changed_at_ = now;
    }

private:
    /// From a failure until a new plan runs, or until word of the mark has come by that plan.
    static constexpr Duration time_to_repair = 5s;
    /// In deadlines. A plan that underrates a path's links raises its bound by up to about a quarter.
    static constexpr double near_bound = 1.25;
    /// Longer than a `HopMeter` remembers, so by then the bound is as low as it will get.
    static constexpr Duration patience = 5s;

    std::int64_t readings_ = 0;
    std::int64_t before_mark_ = 0;
    std::int64_t best_row_ = 0;    ///< Of those that a mark has ended, since one was last given back.
    std::int64_t given_back_ = 0;  ///< The part of the row that was earned on an earlier path.
    Instant near_since_ = never;
    Instant marked_at_ = Instant::min();
    std::pair<std::optional<Address>, int> way_;
    Instant changed_at_ = Instant::min();
};

}  // namespace punctual::mesh
