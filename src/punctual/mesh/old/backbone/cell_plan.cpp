#include "punctual/mesh/old/backbone/cell_plan.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh::old {
namespace {

constexpr double most_planned_fill = 0.85;
constexpr double least_reserve = 0.045;
constexpr double reserve_s = 2;
constexpr double calm_memory_s = 300;
/// The toll is for what the cell would send with every flow at its fastest, which an alarm does not change. So the
/// borders settle beforehand. A cell that could send a fifth too much is dearer by a hop and a change of cycle.
constexpr double toll_per_log = 150;
/// A move must gain a share of the whole price, so more would freeze the tree.
constexpr double most_toll = 80;
/// Shedding empties a cell for a while, which must not draw its neighbours' devices in.
constexpr double toll_rise_s = 4;
constexpr double toll_fall_s = 60;

}  // namespace

void CellPlan::follow(Duration elapsed, Demand all, double capacity) {
    const double seconds = to_seconds(elapsed);
    const double present = std::max(0.0, all.planned - reserve_ * all.headroom);
    const double potential = present + all.headroom;
    const double toll = toll_per_log * std::log(std::max(1.0, potential / capacity));
    toll_ += std::min(1.0, seconds / (toll > toll_ ? toll_rise_s : toll_fall_s)) * (std::min(toll, most_toll) - toll_);
    if (all.headroom == 0) return;
    calm_headroom_share_ = std::max(all.headroom / potential, calm_headroom_share_ * (1 - seconds / calm_memory_s));
    const double calm_headroom = calm_headroom_share_ * potential;
    const double alarm_to_come = planned_alarm * calm_headroom - (calm_headroom - all.headroom);
    const double wanted = std::min(alarm_to_come, most_planned_fill * capacity - present) / all.headroom;
    reserve_ += std::min(1.0, seconds / reserve_s) * (std::clamp(wanted, least_reserve, planned_alarm) - reserve_);
}

}  // namespace punctual::mesh::old
