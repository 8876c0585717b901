#include <gtest/gtest.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

TEST(QueuedReadings, ThoseThatExpireInTheApplicationSpendTheBudgetAndMarkTheFlow) {
    Bench bench;
    Seat& seat = bench.add({pressure});
    bench.admit(seat, pressure);
    const int budget = seat.controller.status(pressure).budget_left;

    bench.repeat(2, 1s, [&](int /*turn*/) {
        bench.sample(pressure);
        bench.after(121ms, [&] {
            ASSERT_GT(bench.now, seat.readings.back().expires);
            seat.controller.advance(bench.now);
            seat.controller.missed(seat.readings.back());
        });
    });

    EXPECT_EQ(seat.drops[DropReason::late_at_handover], 2);
    EXPECT_LT(seat.controller.status(pressure).budget_left, budget);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST(QueuedReadings, ABacklogThatCouldOverdrawTheBudgetMarksTheFlowUntilItIsGone) {
    Bench bench;
    Seat& seat = bench.add({pressure});
    const auto readings = [&](int count) { bench.repeat(count, 50ms, [&](int) { bench.sample(pressure); }); };
    readings(200);
    seat.controller.queued(pressure, 1);
    readings(90);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    readings(9);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    readings(400);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    seat.controller.queued(pressure, 0);
    readings(200);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST(QueuedReadings, AreNamedInTheMarkThatTheyCause) {
    Bench bench;
    Seat& seat = bench.add({pressure});
    bench.admit(seat, pressure);
    seat.controller.queued(pressure, 1);
    bench.repeat(100, 50ms, [&](int) { bench.sample(pressure); });
    const FlowStatus mark = seat.marks(pressure).at(0);
    EXPECT_NE(mark.reason.find("wait for the program"), std::string::npos) << mark.reason;
    EXPECT_FALSE(mark.blame);
}

}  // namespace
}  // namespace punctual::controller_test
