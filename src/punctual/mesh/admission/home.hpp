#pragma once

#include "punctual/mesh/frame/packet.hpp"

namespace punctual::mesh {

/// Remembers which gateway a node usually reaches, and in how many hops, to tell when it has lost that gateway and when
/// it has it back.
class Home {
public:
    /// Returns whether the node was away, and its path has just become much shorter. A `gateway` of 0 is unknown.
    bool follow(Instant now, GatewayName gateway, int hops);
    void on_death() { bereft_ = true; }
    /// Whether the node is on a longer path to another gateway. In some minutes, that becomes its home.
    [[nodiscard]] bool is_away() const { return away_; }
    /// The same, after news of a gateway's death. Fades and crowds also send a few nodes away.
    [[nodiscard]] bool is_evacuated() const { return away_ && bereft_; }

private:
    Instant followed_at_;
    Instant tied_at_;  ///< When it last reached `gateway_`, or had only a longer path to another.
    Duration known_for_{};
    double recent_hops_ = 0;
    double usual_hops_ = 0;
    GatewayName gateway_ = 0;
    bool away_ = false;
    bool bereft_ = false;  ///< It has heard of a death since it last reached `gateway_`.
};

}  // namespace punctual::mesh
