#include <gtest/gtest.h>

#include <algorithm>

#include "punctual/mesh/scheduler/margins.hpp"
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

double air_for_bursts_on(int side, std::size_t channels) {
    PlanningTask task = grid_task(side, side, {0, 1});
    task.hardware.channels.resize(channels);
    return scheduler::air_for_bursts(scheduler::Draft(task));
}

TEST(MakePlan, OnlyASmallRegionWithChannelsToSparePlansMoreAirForBursts) {
    const double usual = default_fitted.tree.most_air;
    EXPECT_GT(air_for_bursts_on(8, 4), usual);
    EXPECT_EQ(air_for_bursts_on(8, 2), usual);
    EXPECT_EQ(air_for_bursts_on(18, 16), usual);
}

}  // namespace
}  // namespace punctual::mesh
