#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

struct Readmission : testing::Test, Bench {};

TEST_F(Readmission, WaitsWhileTheLatestReadingIsOlderThanTheBudgetLasts) {
    FlowSpec& spec = directory.flows[number(pressure)].spec;
    spec.period = 500ms;
    spec.min_period = 250ms;
    spec.deadline = 3s;
    spec.q = 0.999;
    Seat& seat = add({pressure});
    const auto run = [&](Duration delay) {
        repeat(240, 125ms, [&](int i) { i % 4 == 0 ? sample(pressure, delay) : prove(pressure); });
    };
    run(10ms);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    seat.statuses.clear();
    run(2900ms);
    EXPECT_THAT(seat.statuses, testing::Each(testing::Field(&FlowStatus::state, FlowState::degraded)));
    run(10ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test
