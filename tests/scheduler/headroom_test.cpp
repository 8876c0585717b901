#include <gtest/gtest.h>

#include <algorithm>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

/// In a crowd whose sensors may all burst.
int appointed_ticks(std::size_t channels) {
    PlanningTask task = grid_task(16, 16, {0, 15, 240, 255}, 6);
    task.hardware.channels.resize(channels);
    for (FlowSpec& flow : task.flows) flow.min_period = 50ms;
    int ticks = 0;
    for (const NodePlan& node : make_plan(task).result) {
        if (!std::ranges::binary_search(task.devices, node.node)) continue;
        for (const IncomingAppointment& slot : node.incoming) ticks += slot.length;
    }
    return ticks;
}

TEST(MakePlan, ACrowdOnANarrowBandReservesLessForBursts) { EXPECT_LT(appointed_ticks(3), appointed_ticks(16) * 2 / 3); }

}  // namespace
}  // namespace punctual::mesh
