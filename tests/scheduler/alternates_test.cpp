#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scheduler/drawn_task.hpp"
#include "support/known_issue.hpp"

namespace punctual::mesh {
namespace {

/// The checker asks for room only on the way up from a flow's own device. So this gives each flow to that device's
/// alternates, and checks the same plan again.
std::vector<std::string> lacks_beyond_alternates(PlanningTask task, const Plan& plan) {
    for (const FlowSpec& flow : std::vector(task.flows)) {
        const auto part = std::ranges::find(plan, flow.device, &NodePlan::node);
        if (flow.direction != Direction::up || part == plan.end()) continue;
        for (const Link& link : part->links) {
            if (link.use != Link::Use::alternate || link.gateway) continue;
            add_flow(task, number(link.neighbour), Direction::up, flow.period, flow.deadline).payload_bytes =
                flow.payload_bytes;
        }
    }
    return check_plan(task, plan);
}

// About one drawn plant in five shows it.
TEST(Alternates, KnownIssueSomeHaveNoRoomToPassOnALongReading) {
    std::vector<std::string> lacks;
    for (std::uint64_t seed = 1; seed <= 100 && lacks.empty(); ++seed) {
        const PlanningTask task = drawn_task(seed);
        const Plan plan = make_plan(task).result;
        if (check_plan(task, plan).empty()) lacks = lacks_beyond_alternates(task, plan);
    }
    expect_known_issue(lacks, {.right = testing::IsEmpty(),
                               .at_worst = testing::Each(testing::HasSubstr("no room for a message on its way up"))});
}

}  // namespace
}  // namespace punctual::mesh
