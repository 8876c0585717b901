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

/// How many of the gateway's appointments are followed by time for a command.
std::ptrdiff_t gaps_in(const PlanningTask& task) {
    const Plan plan = make_plan(task).result;
    const std::vector<IncomingAppointment>& slots = plan.at(number(task.gateways.front().address)).incoming;
    return std::ranges::count_if(slots, [&](const IncomingAppointment& slot) {
        return std::ranges::none_of(slots, [&](const IncomingAppointment& next) {
            return next.radio == slot.radio &&
                   (2 * cycle_ticks + next.start - slot.start - slot.length) % cycle_ticks < 25;
        });
    });
}

TEST(FirstRing, EachRadioOfAFullGatewayHasTwoGapsForCommands) {
    PlanningTask task = full_cell();
    add_flow(task, 0, Direction::down, 250ms, 60ms);
    EXPECT_GE(gaps_in(task), 4);
}

TEST(FirstRing, OneValveWithLongCommandsDoesNotCostTheOthersAGap) {
    PlanningTask task = full_cell();
    for (const int device : {0, 1}) add_flow(task, device, Direction::down, 250ms, 60ms);
    add_flow(task, 2, Direction::down, 250ms, 60ms).payload_bytes = 64;
    EXPECT_GE(gaps_in(task), 4);
}

TEST(FirstRing, ALoneRadioWithThirtyValvesHasFourSlotsAndAGapAfterEach) {
    PlanningTask task = full_cell();
    task.gateways.front().radios = 1;
    for (int device = 0; device < 30; ++device) add_flow(task, device, Direction::down, 100ms, 60ms);
    EXPECT_EQ(gaps_in(task), 4);
}

}  // namespace
}  // namespace punctual::mesh
