#pragma once

#include <algorithm>
#include <utility>

#include "punctual/core/evidence.hpp"

namespace punctual::mesh {

/// Counts a flow's readings in a row that went on a path that fitted, or under a promise.
///
/// A mark ends the row, unless the path changes at about that time. The failure then was the old path's.
class CleanRecord {
public:
    /// A flow that missed as often as it may would have missed by now.
    [[nodiscard]] bool is_proven(double q) const { return static_cast<double>(readings_) * (1 - q) >= 1; }

    void on_unmarked_reading() { ++readings_; }
    void on_mark(Instant now) {
        if (now < changed_at_ + time_to_repair || readings_ == 0) return;
        before_mark_ = std::exchange(readings_, 0);
        marked_at_ = now;
    }
    void on_path(Instant now, const PathReport& path) {
        const std::pair<std::optional<Address>, int> way(path.via, path.hops);
        if (std::exchange(way_, way) == way) return;
        changed_at_ = now;
        if (now < marked_at_ + time_to_repair) readings_ = std::max(readings_, before_mark_);
    }

private:
    /// From a failure until a new plan runs, or until word of the mark has come by that plan.
    static constexpr Duration time_to_repair = 5s;

    std::int64_t readings_ = 0;
    std::int64_t before_mark_ = 0;
    Instant marked_at_ = Instant::min();
    std::pair<std::optional<Address>, int> way_;
    Instant changed_at_ = Instant::min();
};

}  // namespace punctual::mesh
