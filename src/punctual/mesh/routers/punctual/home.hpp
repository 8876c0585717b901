#pragma once

#include <cstdint>

#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// Remembers which gateway a node usually reaches, and in how many hops, to tell when it has lost that gateway and when
/// it has it back.
class Home {
public:
    /// Returns whether the node was away, and its path has just become much shorter. A `gateway` of 0 is unknown.
    bool follow(Instant now, std::uint8_t gateway, int hops);
    /// Whether the node is on a longer path to another gateway. In some minutes, that becomes its home.
    [[nodiscard]] bool is_away() const { return away_; }
    /// The same, and by more hops than a fade or a neighbour's restart explains.
    [[nodiscard]] bool is_far() const;

private:
    Instant followed_at_;
    Instant tied_at_;  ///< When it last reached `gateway_`, or had only a longer path to another.
    Duration known_for_{};
    double recent_hops_ = 0;
    double usual_hops_ = 0;
    std::uint8_t gateway_ = 0;
    bool away_ = false;
};

}  // namespace punctual::mesh
