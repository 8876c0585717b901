#include <gtest/gtest.h>

#include <algorithm>

#include "punctual/mesh/scheduler/scheduler.hpp"

namespace punctual::mesh {
namespace {

/// Gateway 0 and devices 1 to 4, which all hear each other.
PlanningTask small_cell() {
    PlanningTask task{.gateways = {{Address{0}}}, .devices = {Address{1}, Address{2}, Address{3}, Address{4}}};
    for (std::uint16_t node = 0; node <= 4; ++node) {
        RadioSurvey radio{.at = {Address{node}}};
        radio.noise_dbm.values.fill(-98);
        for (std::uint16_t other = 0; other <= 4; ++other) {
            if (other != node) radio.heard.emplace_back(HeardLink{Address{other}}).signal_dbm.values.fill(-70);
        }
        task.survey.push_back(radio);
    }
    return task;
}

/// The nodes that get a part from a planner that spoils `victim`'s whenever `cause` is in the plan.
std::vector<int> planned_nodes(Address victim, Address cause) {
    const auto faulty_planner = [&](const PlanningTask& task) {
        Computed<Plan> plan = make_plan(task);
        if (std::ranges::count(plan.result, cause, &NodePlan::node) > 0)
            std::ranges::find(plan.result, victim, &NodePlan::node)->windows.push_back({.start = 0, .radio = 9});
        return plan;
    };
    const Plan plan = plan_sound_part(small_cell(), faulty_planner).result;
    EXPECT_TRUE(plan.empty() || check_plan(small_cell(), plan).empty());
    std::vector<int> nodes;
    for (const NodePlan& part : plan) nodes.push_back(number(part.node));
    return nodes;
}

TEST(SoundPart, LeavesOutOnlyTheDeviceWhosePartIsUnsound) {
    EXPECT_EQ(planned_nodes(Address{2}, Address{2}), (std::vector{0, 1, 3, 4}));
}

TEST(SoundPart, HalvesTheDevicesOfAGatewayWhosePartIsUnsound) {
    EXPECT_EQ(planned_nodes(Address{0}, Address{4}), (std::vector{0, 1, 2}));
}

TEST(SoundPart, IsEmptyIfNothingIsSound) { EXPECT_TRUE(planned_nodes(Address{0}, Address{0}).empty()); }

}  // namespace
}  // namespace punctual::mesh
