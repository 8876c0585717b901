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

/// A controller ends, as planned or not, while 50 readings wait for its program.
class LeftInTheQueue : public testing::TestWithParam<bool>, protected Bench {
protected:
    void readings(int count) {
        repeat(count, 50ms, [&](int) { sample(pressure); });
    }
    Seat& start() {
        Seat& seat = add({pressure});
        readings(200);
        return seat;
    }
    static int left_without_a_queue() { return GetParam() ? 98 : 59; }
    int left_after(Seat& seat) {
        seat.controller.advance(now);
        if (GetParam()) seat.controller.wind_up(now + 1s);
        run_for(300ms);
        seat.running = false;
        return start().controller.status(pressure).budget_left;
    }
};

TEST_P(LeftInTheQueue, TheyAreChargedToItsSuccessor) {
    Seat& seat = start();
    readings(1);
    seat.controller.queued(pressure, 1);
    readings(49);
    const int left = left_after(seat);
    EXPECT_LE(left, 50);
    EXPECT_GE(left, left_without_a_queue() - 50);
}

TEST_P(LeftInTheQueue, AndSoAreTheMissesAmongThem) {
    Seat& seat = start();
    readings(1);
    seat.controller.queued(pressure, 1);
    readings(25);
    repeat(4, 50ms, [&](int) { sample(pressure, std::nullopt); });
    readings(24);
    EXPECT_LE(left_after(seat), 46);
}

TEST_P(LeftInTheQueue, EvenIfTheyHaveMarkedTheFlow) {
    Seat& seat = start();
    seat.controller.queued(pressure, 1);
    readings(150);
    ASSERT_EQ(seat.state(pressure), FlowState::degraded);
    EXPECT_LE(left_after(seat), 10);
}

TEST_P(LeftInTheQueue, ButNotOnceTheProgramHasTakenThem) {
    Seat& seat = start();
    seat.controller.queued(pressure, 1);
    readings(49);
    seat.controller.queued(pressure, 0);
    EXPECT_EQ(left_after(seat), left_without_a_queue());
}

INSTANTIATE_TEST_SUITE_P(Readings, LeftInTheQueue, testing::Bool());

}  // namespace
}  // namespace punctual::controller_test
