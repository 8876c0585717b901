#include <gtest/gtest.h>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

/// A gateway with two radios, amid more sensors than it can take.
PlanningTask full_cell() {
    constexpr int side = 11;
    constexpr int middle = side * side / 2;
    PlanningTask task = grid_task(side, side, {middle});
    task.gateways.front().radios = 2;
    for (int device = 0; device < side * side; ++device) {
        if (device != middle) add_flow(task, device, Direction::up, 50ms, 120ms);
    }
    return task;
}

TEST(FirstRing, FullSlotsThatFollowEachOtherAreNotExpectedToCollide) {
    int appointments = 0;
    for (const NodePlan& node : make_plan(full_cell()).result) {
        if (node.links.empty() || !node.links.front().gateway) continue;
        for (const Appointment& appointment : node.links.front().appointments) {
            EXPECT_GT(appointment.channels.front().success, 0.9);
            ++appointments;
        }
    }
    EXPECT_GE(appointments, 4);
}

}  // namespace
}  // namespace punctual::mesh
