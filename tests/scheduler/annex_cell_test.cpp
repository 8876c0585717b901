#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "scheduler/drawn_task.hpp"

namespace punctual::mesh {
namespace {

bool has_part(const Plan& plan, Address node) { return std::ranges::binary_search(plan, node, {}, &NodePlan::node); }

/// A plan that was made while the last gateway was off.
Plan plan_without_last(PlanningTask plant) {
    plant.gateways.pop_back();
    return make_plan(plant).result;
}

TEST(AnnexCell, TakesNoRelayThatADeviceOutsideTheCellNeeds) {
    PlanningTask plant = grid_task(9, 5, {0, 36, 26});
    for (const int valve : {4, 13, 22, 23, 32, 41, 44}) add_flow(plant, valve, Direction::down, 250ms, 120ms);
    const Plan running = plan_without_last(plant);
    const Plan cell = annex_cell(plant, plant.gateways.back(), running).result;
    EXPECT_THAT(cell.size(), testing::AllOf(testing::Ge(10), testing::Le(25)));
    for (const NodePlan& part : cell) {
        for (const Link& link : part.links) EXPECT_TRUE(has_part(cell, link.neighbour));
    }
    for (const NodePlan& part : running) {
        if (has_part(cell, part.node) || part.links.front().use != Link::Use::parent) continue;
        EXPECT_FALSE(has_part(cell, part.links.front().neighbour));
    }
    for (const FlowSpec& flow : plant.flows) {
        if (flow.direction != Direction::down || has_part(cell, flow.device)) continue;
        for (std::size_t gateway = 0; gateway < 2; ++gateway) {
            for (Address node = plant.gateways[gateway].address;;) {
                EXPECT_FALSE(has_part(cell, node));
                const auto& routes = std::ranges::find(running, node, &NodePlan::node)->routes;
                const auto route = std::ranges::find(routes, flow.id, &CommandRoute::flow);
                if (route == routes.end()) break;
                node = route->way.next;
            }
        }
    }
}

TEST(AnnexCell, LeavesTheValvesThatStayTheirRoutesInTheNextPatch) {
    PlanningTask plant = grid_task(9, 5, {0, 36, 26});
    for (const int valve : {3, 4, 12, 13, 14, 22, 23, 31, 32, 40})
        add_flow(plant, valve, Direction::down, 250ms, 120ms);
    Plan running = plan_without_last(plant);
    const Plan cell = annex_cell(plant, plant.gateways.back(), running).result;
    const auto has_moved = [&](Address node) { return has_part(cell, node); };
    plant.gateways.pop_back();
    std::erase_if(plant.devices, has_moved);
    std::erase_if(plant.flows, [&](const FlowSpec& flow) { return has_moved(flow.device); });
    std::erase_if(running, [&](const NodePlan& part) { return has_moved(part.node); });
    plant = set_beside(plant, cell);
    const Plan patched = mend_plan(plant, running).result;
    EXPECT_THAT(check_plan(plant, patched), testing::IsEmpty());
    ASSERT_EQ(patched.size(), running.size());
    for (std::size_t place = 0; place < patched.size(); ++place) {
        const std::vector<CommandRoute>& before = running[place].routes;
        for (const CommandRoute& route : patched[place].routes) {
            const auto old = std::ranges::find(before, route.flow, &CommandRoute::flow);
            EXPECT_TRUE(old != before.end() && old->way == route.way);
        }
    }
}

TEST(AnnexCell, GivesUpIfTheGatewayReachesNoDevice) {
    PlanningTask plant = grid_task(6, 2, {0, 11});
    const Plan running = plan_without_last(plant);
    for (RadioSurvey& radio : plant.survey) {
        std::erase_if(radio.heard, [&](const HeardLink& link) {
            return radio.at.node == plant.gateways.back().address || link.from == plant.gateways.back().address;
        });
    }
    EXPECT_THAT(annex_cell(plant, plant.gateways.back(), running).result, testing::IsEmpty());
}

TEST(MakePlan, KeepsOffTheSlotsOfNeighboursThatRunAnotherPlan) {
    // Two pairs in earshot of each other share one channel.
    PlanningTask task = grid_task(2, 2, {0});
    task.hardware.channels = {11};
    add_flow(task, 1, Direction::up, 20ms, 500ms);
    for (RadioSurvey& radio : task.survey) {
        for (HeardLink& link : radio.heard) link.delivery = number(radio.at.node) < 2 && number(link.from) < 2 ? 1 : 0;
    }
    const Appointment blind = make_plan(task).result.at(1).links.front().appointments.at(0);
    task.beside = {{.node = Address{3}, .links = {{.neighbour = Address{2}, .appointments = {blind}}}}};
    const Appointment aware = make_plan(task).result.at(1).links.front().appointments.at(0);
    EXPECT_NE(aware.start, blind.start);
}

}  // namespace
}  // namespace punctual::mesh
