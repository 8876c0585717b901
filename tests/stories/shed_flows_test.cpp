#include "stories/story.hpp"

namespace punctual {
namespace {

class ShedFlows : public Story {
protected:
    static FlowSpec heavy(Duration period, Duration fastest, std::uint8_t priority) {
        return {.period = period,
                .min_period = fastest,
                .deadline = 250ms,
                .q = 0.8,
                .priority = priority,
                .payload_bytes = 64};
    }
};

// The relay must both forget the pace of the alarm that it shed, and book the room that its shed flow needs.
TEST_F(ShedFlows, ReturnOnceAnAlarmIsOver) {
    two_gateways();
    const FlowId lesser = flow(1, 0, heavy(50ms, 50ms, 1));
    flow(2, 0, heavy(50ms, 50ms, 0));
    const FlowId alarmed = flow(2, -0.2, heavy(1s, 10ms, 0));
    happens(20s, 10s, event::Alarm{{number(alarmed)}, 10ms});
    begin(73s);
    end();
    EXPECT_GT(arrived(lesser, 60s, 70s), 0.8);
}

TEST_F(ShedFlows, ValvesWithSpentBudgetsGetAllTheirCommandsOnAnIdleMesh) {
    two_gateways();
    std::vector<FlowId> valves;
    for (const double y : {-0.5, -0.4, -0.3, -0.1, 0.1, 0.3, 0.4, 0.5})
        valves.push_back(flow(0.5, y, {.direction = Direction::down, .period = 100ms, .deadline = 250ms, .q = 0.99}));
    for (const Duration at : {20s, 31s, 42s, 53s}) happens(at, 3s, event::SlowDisk{{0, 1}, 1500ms});
    begin(103s);
    end();
    for (const FlowId valve : valves) {
        EXPECT_EQ(status(valve).cause, Cause::budget_spent);
        EXPECT_EQ(arrived(valve, 70s, 100s), 1);
    }
}

}  // namespace
}  // namespace punctual
