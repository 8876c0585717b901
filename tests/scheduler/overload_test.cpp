// Plans for more than the radios can carry.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

FlowSpec& add_bulky_sensor(PlanningTask& task, int device, Duration period) {
    FlowSpec& flow = add_flow(task, device, Direction::up, period, 500ms);
    flow.payload_bytes = 64;
    flow.priority = 3;
    return flow;
}

std::size_t slots_up(const NodePlan& node) { return node.links.front().appointments.size(); }

TEST(OverloadedPlan, ARelayLeavesItsChildTheTimeToSend) {
    PlanningTask task = grid_task(5, 1, {0});
    task.gateways.front().radios = 8;
    add_bulky_sensor(task, 4, 10ms);
    const Plan plan = make_plan(task).result;
    for (const int device : {1, 2, 3, 4}) EXPECT_GE(slots_up(plan.at(device)), 1) << device;
}

TEST(OverloadedPlan, ARelayOfCommandsKeepsTimeForThem) {
    PlanningTask task = grid_task(4, 1, {0});
    task.gateways.front().radios = 8;
    for (int flow = 0; flow < 40; ++flow) add_flow(task, 3, Direction::up, 50ms, 40ms).priority = 3;
    add_flow(task, 3, Direction::down, 250ms, 60ms);
    const NodePlan relay = make_plan(task).result.at(1);
    int ticks = 0;
    for (const IncomingAppointment& slot : relay.incoming) ticks += slot.length;
    for (const Appointment& slot : relay.links.front().appointments) ticks += slot.length;
    EXPECT_LE(ticks, 0.6 * cycle_ticks);
}

TEST(OverloadedPlan, AFlowThatIsNeverAdmittedGetsNoRoom) {
    PlanningTask task = grid_task(2, 1, {0});
    add_bulky_sensor(task, 1, 15ms).q = 0.9999;
    EXPECT_LE(slots_up(make_plan(task).result.at(1)), 1);
}

TEST(OverloadedPlan, BulkySensorsGetAllTheSlotsThatTheyNeedOrOne) {
    PlanningTask task = grid_task(5, 4, {7}, 6);
    task.gateways.front().radios = 8;
    for (const Address device : task.devices) add_bulky_sensor(task, number(device), 15ms);
    std::vector<std::size_t> slots;
    for (const NodePlan& node : make_plan(task).result) slots.push_back(slots_up(node));
    EXPECT_THAT(slots, testing::Contains(testing::Ge(3)).Times(testing::Ge(11)));
}

}  // namespace
}  // namespace punctual::mesh
