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

}  // namespace
}  // namespace punctual::controller_test
