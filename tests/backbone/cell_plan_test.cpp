#include "punctual/mesh/old/backbone/cell_plan.hpp"

#include <gtest/gtest.h>

namespace punctual::mesh::old {
namespace {

constexpr double capacity = 120;

/// For 20 s, the cell sends `present` and could send `most`, and plans as it is told.
void settle(CellPlan& plan, double present, double most) {
    for (int step = 0; step < 200; ++step) {
        const double headroom = most - present;
        plan.follow(100ms, {static_cast<float>(present + plan.reserve() * headroom), static_cast<float>(headroom)},
                    capacity);
    }
}

TEST(CellPlans, ACellWithRoomPlansForAWholeAlarmAndAsksNoToll) {
    CellPlan plan;
    settle(plan, 10, 100);
    EXPECT_NEAR(plan.reserve(), CellPlan::planned_alarm, 0.01);
    EXPECT_EQ(plan.toll(), 0);
}

TEST(CellPlans, AFullerCellIsDearerAndPlansForNoMoreThanItCanTake) {
    CellPlan full;
    CellPlan fuller;
    settle(full, 20, 130);
    settle(fuller, 20, 170);
    EXPECT_GT(full.toll(), 0);
    EXPECT_GT(fuller.toll(), full.toll() + 30);
    EXPECT_LT(20 + fuller.reserve() * 150, capacity);
}

TEST(CellPlans, AnAlarmUsesUpTheReserveAndLeavesTheTollAsItWas) {
    CellPlan plan;
    settle(plan, 20, 150);
    const CellPlan calm = plan;
    settle(plan, 90, 150);
    EXPECT_LT(plan.reserve(), calm.reserve() / 2);
    EXPECT_NEAR(plan.toll(), calm.toll(), 1);
}

TEST(CellPlans, TheTollOutlastsSheddingAndEndsWhenTheDevicesHaveGone) {
    CellPlan plan;
    settle(plan, 20, 300);
    settle(plan, 20, 60);
    EXPECT_GT(plan.toll(), 40);
    for (int times = 0; times < 15; ++times) settle(plan, 0, 0);
    EXPECT_LT(plan.toll(), 1);
}

}  // namespace
}  // namespace punctual::mesh::old
