#pragma once

#include <algorithm>

#include "punctual/core/random.hpp"

namespace punctual::mesh {

/// Spaces out tries that find nothing. The gap doubles with each after the quick ones, and starts anew after a long
/// rest.
class Backoff {
public:
    Backoff(Duration first_gap, int most_doublings, int quick_tries = 0)
        : first_gap_(first_gap), most_doublings_(most_doublings), quick_tries_(quick_tries) {}

    /// Counts a try, unless it is too soon for one.
    bool take(Instant now, Random& random) {
        if (now < until_) return false;
        if (now > until_ + gap_after(quick_tries_ + most_doublings_)) tries_ = 0;
        const Duration gap = gap_after(tries_++);
        until_ = now + random.between(gap, gap * 3 / 2);
        return true;
    }
    void reset() { *this = {first_gap_, most_doublings_}; }

    [[nodiscard]] Instant until() const { return until_; }
    [[nodiscard]] int tries() const { return tries_; }

private:
    [[nodiscard]] Duration gap_after(int tries) const {
        return first_gap_ * (1 << std::clamp(tries - quick_tries_, 0, most_doublings_));
    }

    Duration first_gap_;
    int most_doublings_;
    int quick_tries_;
    Instant until_ = Instant::min();
    int tries_ = 0;
};

}  // namespace punctual::mesh
