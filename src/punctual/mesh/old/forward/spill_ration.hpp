#pragma once

#include <algorithm>

#include "punctual/core/time.hpp"

namespace punctual::mesh::old {

/// How often a node with appointments may contend. More would jam the contention of others.
class SpillRation {
public:
    /// Tries after a failure or on quiet air are not held back, but count too.
    void on_try(Instant now) { rested_at_ = std::min(std::max(rested_at_, now) + gap, now + longest_debt); }

    [[nodiscard]] Instant next_at() const { return rested_at_ - saved_tries * gap; }
    /// From then, it has all its tries saved up.
    [[nodiscard]] Instant rested_at() const { return rested_at_; }

private:
    static constexpr Duration gap = 200ms;
    static constexpr int saved_tries = 3;
    /// A fault takes hundreds of tries, and a flow that can't wait for appointments must not pay for them afterwards.
    static constexpr Duration longest_debt = 4s;

    Instant rested_at_{Duration::min() / 4};
};

}  // namespace punctual::mesh::old
