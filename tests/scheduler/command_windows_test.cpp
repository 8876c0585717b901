#include <gtest/gtest.h>

#include <algorithm>

#include "punctual/mesh/scheduler/tree.hpp"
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

TEST(CommandRouter, SizesALinksWindowsForItsBestValveAndOneForTheLongestCommand) {
    PlanningTask task = grid_task(4, 1, {0});
    FlowSpec& lesser = add_flow(task, 2, Direction::down, 250ms, 60ms);
    lesser.priority = 3;
    lesser.payload_bytes = 64;
    add_flow(task, 3, Direction::down, 250ms, 60ms).priority = 0;
    scheduler::Draft draft(task);
    scheduler::CommandRouter router(draft);
    grow_tree(draft, router);
    router.route(std::array<std::size_t, 2>{0, 1});
    const scheduler::DraftLink& first = *draft.routes[0].at(0).way.link;
    EXPECT_LT(first.needs.largest_bits, 32 * byte_bits);
    EXPECT_GT(first.essential_bits, 64 * byte_bits);
}

TEST(CommandRouter, GoesRoundBusyRelaysOnlyIfTheDeadlineLeavesTimeForIt) {
    const auto crosses_the_wall = [](Duration deadline) {
        constexpr int side = 9;
        PlanningTask task = grid_task(side, side, {0});
        add_flow(task, side - 1, Direction::down, 250ms, deadline);
        scheduler::Draft draft(task);
        std::vector<double> busy(draft.model.size());
        std::vector<scheduler::RadioIndex> wall;
        for (const int row : {0, 1, 2, 3}) {
            for (const int column : {3, 4, 5})
                wall.push_back(*draft.model.find(static_cast<Address>(row * side + column)));
        }
        for (const scheduler::RadioIndex relay : wall) busy[relay] = 0.5;
        scheduler::CommandRouter(draft).sketch(busy);
        return std::ranges::any_of(wall, [&](scheduler::RadioIndex relay) { return draft.radios[relay].commands > 0; });
    };
    EXPECT_FALSE(crosses_the_wall(500ms));
    EXPECT_TRUE(crosses_the_wall(60ms));
}

TEST(MakePlan, AGatewayWhoseRadiosAreHalfTakenByCommandsPreemptsNothing) {
    PlanningTask task = grid_task(7, 7, {24}, 3);
    task.gateways.front().radios = 2;
    for (const Address device : task.devices) {
        add_flow(task, number(device), Direction::down, 50ms, 60ms);
        add_flow(task, number(device), Direction::up, 25ms, 120ms);
    }
    const Plan plan = make_plan(task).result;
    const NodePlan& gateway = plan.at(24);
    for (const int radio : {0, 1})
        ASSERT_GT(std::ranges::count(gateway.incoming, radio, &IncomingAppointment::radio), 0);
    for (const Link& link : gateway.links) {
        for (const FarWindow& window : link.windows) {
            for (const IncomingAppointment& slot : gateway.incoming) {
                if (slot.radio != window.radio) continue;
                ASSERT_LE(window.longest, scheduler::in_cycle(slot.start - window.start));
            }
        }
    }
}

}  // namespace
}  // namespace punctual::mesh
