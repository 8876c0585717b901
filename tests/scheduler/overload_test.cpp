// Plans for more than the radios can carry.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "punctual/mesh/scheduler/draft.hpp"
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

/// A gateway with two radios, amid more sensors that may burst than it could ever take.
PlanningTask crowd_that_may_burst(std::uint8_t priority) {
    PlanningTask task = grid_task(11, 11, {60});
    task.gateways.front().radios = 2;
    for (FlowSpec& flow : task.flows) {
        flow.min_period = 50ms;
        flow.payload_bytes = 20;
        flow.priority = priority;
    }
    return task;
}

// Such a sensor sends just over two readings in a cycle, and a frame takes two.
TEST(OverloadedPlan, ASteadySensorGetsRoomForWholeReadingsBeforeBurstsGetAny) {
    for (const int device : {59, 48, 58, 37, 83, 49, 61, 71, 72, 62}) {
        PlanningTask task = crowd_that_may_burst(2);
        add_bulky_sensor(task, device, 16ms).payload_bytes = 40;
        const Plan plan = make_plan(task).result;
        for (const NodePlan* hop = &plan.at(device); number(hop->node) != 60;) {
            const Link& up = hop->links.front();
            int readings = 0;
            for (const Appointment& slot : up.appointments) readings += Timing({}).body_bytes_in(slot.length) / 50;
            EXPECT_GE(readings, 3) << "device " << device << " at " << number(hop->node);
            hop = &plan.at(number(up.neighbour));
        }
    }
}

TEST(OverloadedPlan, PriorityOneIsNotReservedAllTheRoomIfItsBurstsCannotFit) {
    PlanningTask task = crowd_that_may_burst(1);
    task.flows.front().priority = 2;
    const scheduler::Demand demand = scheduler::Draft(task).demand;
    EXPECT_NEAR(demand.loads.at(0).bits, demand.loads.at(1).bits, 1);
}

TEST(OverloadedPlan, BurstsThatCannotAllFitAreNotPlannedUpToTheBrim) {
    const PlanningTask task = crowd_that_may_burst(2);
    const scheduler::Draft draft(task);
    scheduler::Load all;
    for (const scheduler::Load& load : draft.demand.loads) all = all + load;
    // Ten slots, which are planned to be 0.7 full at most.
    EXPECT_LT(all.bits * all.last_hop_share(), 10 * 0.6 * scheduler::SlotSizes::most_bits);
}

}  // namespace
}  // namespace punctual::mesh
