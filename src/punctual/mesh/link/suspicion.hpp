#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// A sequential test that something has gone bad (Page's cumulative sum). Each observation adds the log of how much
/// likelier it is if so. Between `doubt` and `proof` the matter is open, and more observations are worth their air.
class Suspicion {
public:
    static constexpr double doubt = 3;
    static constexpr double proof = 16;

    void add(Instant now, double log_odds) {
        const double before = at(now);
        proven_ = holds(now);
        sum_ = std::clamp(before + log_odds, 0.0, most);
        proven_ = proven_ || sum_ >= proof;
        added_at_ = now;
    }
    /// Opens the matter, so that a few good observations are needed to close it.
    void raise() { sum_ = std::max(sum_, doubt + 2); }
    /// The same from the other side.
    void lower() { sum_ = std::min(sum_, doubt + 2); }

    /// From when it is proven until nothing is left of the sum.
    [[nodiscard]] bool holds(Instant now) const { return proven_ && !is_clear(now); }
    [[nodiscard]] bool is_clear(Instant now) const { return at(now) <= 0; }
    /// The next time from `now` on at which the matter is open, if nothing more is observed.
    [[nodiscard]] Instant open_from(Instant now) const {
        const double sum = at(now);
        return sum < doubt && !holds(now) ? never : now + from_ms(1000 * std::max(0.0, sum - proof) / forgotten_per_s);
    }

private:
    /// So a proof stands for 0.6 s, and must then be renewed.
    static constexpr double most = proof + 0.15;
    static constexpr double forgotten_per_s = 0.25;

    [[nodiscard]] double at(Instant now) const {
        return sum_ > 0 ? std::max(0.0, sum_ - forgotten_per_s * to_seconds(now - added_at_)) : 0;
    }

    double sum_ = 0;
    Instant added_at_;
    bool proven_ = false;
};

}  // namespace punctual::mesh
