#pragma once

#include "punctual/mesh/join/neighbour_table.hpp"

namespace punctual::mesh {

/// The planned links that have broken, until they have mended. One that the plan still uses shows that in its slots.
/// For one that a repair has left, the node listens to the neighbour's beacons, which costs no air.
class LostLinks {
public:
    explicit LostLinks(const Hardware& hardware);

    /// Call it after every event. Returns when to call it at the latest. `caution` is as in `JoinState`.
    Instant run(Instant now, const PlanRunner& runner, const NeighbourTable& table, double caution);
    void on_beacon(Instant now, const Reception& reception, bool is_answer);
    /// The node drops its plan because of these losses, and goes on watching them. They otherwise end with the plan.
    void outlast_plan() { outlasts_plan_ = true; }
    /// A neighbour to call, since its link seems to have mended.
    std::optional<Address> take_call();

    [[nodiscard]] const LinkLosses& losses() const { return losses_; }
    /// When a link was last lost, or found mended.
    [[nodiscard]] Instant changed_at() const { return changed_at_; }

private:
    struct Evidence {
        float mended_dbm = 0;  ///< A beacon counts from this strength on.
        bool last_was_good = false;
        int calls_left = 0;
        Instant failed_at;
    };

    void forget(Instant now, std::size_t place);

    Duration patience_;
    float strong_dbm_;
    LinkLosses losses_;  ///< Oldest first.
    Few<Evidence, LinkLosses::static_capacity> evidence_;
    Instant changed_at_ = Instant::min();
    bool outlasts_plan_ = false;
};

}  // namespace punctual::mesh
