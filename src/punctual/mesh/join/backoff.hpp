#pragma once

#include <algorithm>

#include "punctual/core/random.hpp"

namespace punctual::mesh {

/// Spaces out tries that find nothing. The gap doubles with each, and starts anew after a long rest.
class Backoff {
public:
    Backoff(Duration first_gap, int most_doublings) : first_gap_(first_gap), most_doublings_(most_doublings) {}

    /// Counts a try, unless it is too soon for one.
    bool take(Instant now, Random& random) {
        if (now < until_) return false;
        if (now > until_ + gap_after(most_doublings_)) tries_ = 0;
        const Duration gap = gap_after(tries_++);
        until_ = now + random.between(gap, gap * 3 / 2);
        return true;
    }
    void reset() { *this = {first_gap_, most_doublings_}; }

    [[nodiscard]] Instant until() const { return until_; }
    [[nodiscard]] int tries() const { return tries_; }

private:
    [[nodiscard]] Duration gap_after(int tries) const { return first_gap_ * (1 << std::min(tries, most_doublings_)); }

    Duration first_gap_;
    int most_doublings_;
    Instant until_ = Instant::min();
    int tries_ = 0;
};

}  // namespace punctual::mesh
