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

}  // namespace
}  // namespace punctual
