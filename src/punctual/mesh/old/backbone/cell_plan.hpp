#pragma once

#include "punctual/core/time.hpp"
#include "punctual/mesh/old/frame/upkeep.hpp"

namespace punctual::mesh::old {

/// What a gateway tells its whole cell: how much of an alarm to plan for, and a toll that sends the devices at its
/// borders to cells with more room. Both follow from the demand that its children have told it.
class CellPlan {
public:
    /// The share of all headroom that the backbone is sized for, if the gateway could take it.
    static constexpr double planned_alarm = 0.7;

    /// `capacity` is what its radios could take, in usual readings a cycle.
    void follow(Duration elapsed, Demand all, double capacity);

    /// The share of headroom to plan for. The cell plans for one alarm, and for no more than the radios can take.
    [[nodiscard]] double reserve() const { return reserve_; }
    /// In ticks a reading.
    [[nodiscard]] double toll() const { return toll_; }

private:
    double reserve_ = planned_alarm;
    double calm_headroom_share_ = 0;
    double toll_ = 0;
};

}  // namespace punctual::mesh::old
