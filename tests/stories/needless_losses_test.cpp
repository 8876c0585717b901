// Open bugs in which readings are lost though a way for them is left. The last check of each test is expected to fail.
#include <gmock/gmock.h>

#include "stories/story.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

class NeedlessLosses : public Story {};

TEST_F(NeedlessLosses, KnownIssueGatewaysStopServingIfTwoOthersDieWithTheController) {
    gateway(0, 0);
    two_gateways();
    happens(30s, 20s, event::PowerOff{{gateway(10, 0), gateway(10, 0)}});
    trial.mishaps.push_back({swarm::Mishap::Kind::controller_off, 30s, 20s});
    flow(1, 0, reading);
    sim::Simulation& simulation = begin(93s);
    const auto serves = [&](std::size_t index) { return simulation.gateway(index).gateway().counters().serving; };
    Duration idle{};
    for (Duration at = 29s; at < 49s; at += 100ms) {
        run_until(at);
        idle += std::ranges::any_of(DeviceIndexes{0, 1, 2}, serves) ? 0ms : 100ms;
    }
    end();
    expect_known_issue(to_seconds(idle), {.right = testing::Le(1), .at_worst = testing::Le(6)});
}

TEST_F(NeedlessLosses, KnownIssueAReadingIsGivenUpAfterFourSecondsWhateverItsDeadline) {
    two_gateways();
    const FlowId sensor = flow(1, 0, {.period = 1s, .deadline = 60s, .q = 0.9});
    happens(30s, 10s, event::Obstruct{{device_of(sensor)}, 100});
    begin(123s);
    end();
    EXPECT_GE(arrived(sensor, 20s, 29s), 0.85);
    EXPECT_GE(arrived(sensor, 60s, 110s), 0.85);
    expect_known_issue(arrived(sensor, 30s, 60s), {.right = testing::Ge(0.95), .at_worst = testing::Ge(0.6)});
}

}  // namespace
}  // namespace punctual
