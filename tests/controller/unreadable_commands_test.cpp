#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/core/valve_verdict.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

class UnreadableCommands : public testing::Test, protected Bench {
protected:
    void report(Verdict verdict) {
        tell(wire::Evidence{.proofs = {{valve, next_serial[valve], now, PathReport{.verdict = verdict}}}});
        run_for(10ms);
    }
};

TEST_F(UnreadableCommands, MarkTheValveWithAReasonThatNamesItsFile) {
    gateways[0].route_cost = 1ms;
    Seat& seat = add({valve});
    admit(seat, valve);
    gateways[0].loses_commands = true;
    repeat(20, 250ms, [&](int /*turn*/) { command(seat); });
    ASSERT_EQ(seat.state(valve), FlowState::degraded);
    report(commands_unreadable);
    EXPECT_THAT(seat.statuses.back().reason, HasSubstr(".device"));
    run_for(2s);
    EXPECT_THAT(std::string(seat.results.back().why), HasSubstr(".device"));
    repeat(20, 1s, [&](int /*turn*/) { report(commands_unreadable); });
    EXPECT_EQ(seat.state(valve), FlowState::degraded);
    gateways[0].loses_commands = false;
    report(Verdict::fits);
    EXPECT_THAT(seat.statuses,
                testing::Contains(testing::Field(&FlowStatus::reason, HasSubstr("did not fit its file"))));
    repeat(5, 1s, [&](int /*turn*/) { report(Verdict::fits); });
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test
