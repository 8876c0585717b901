#include <gtest/gtest.h>

#include <algorithm>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

TEST(MakePlan, ACommandGoesDownSixteenHopsInAWave) {
    constexpr int hops = 16;
    PlanningTask task = grid_task(hops + 1, 1, {0});
    add_flow(task, hops, Direction::down, 250ms, 100ms);
    const Plan plan = make_plan(task).result;
    const int crossing = Timing({}).slot_ticks(20);
    for (int issued = 0; issued < cycle_ticks; issued += 10) {
        int tick = issued;
        for (int hop = 0; hop < hops; ++hop) {
            int wait = cycle_ticks;
            for (const FarWindow& window : std::ranges::find(plan.at(hop).links, Link::Use::down, &Link::use)->windows)
                wait = std::min(wait, (window.start + cycle_ticks - tick % cycle_ticks) % cycle_ticks);
            tick += wait + crossing;
        }
        EXPECT_LT(tick - issued, hops * crossing * 3 / 2) << issued;
    }
}

}  // namespace
}  // namespace punctual::mesh
