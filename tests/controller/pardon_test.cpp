#include <gtest/gtest.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

/// A valve is marked with three misses left, which is less than its reserve. Then a gateway leaves and returns.
struct PardonedValve : testing::Test, Bench {
    void commands(Duration lasting) {
        repeat(static_cast<int>(lasting / period), period, [&](int) { command(seat); });
    }
    [[nodiscard]] int left() const { return seat.controller.status(valve).budget_left; }
    [[nodiscard]] auto admissions() const {
        return std::ranges::count(seat.statuses, FlowState::admitted, &FlowStatus::state);
    }

    void play() {
        admit(seat, valve);
        for (int miss = 0; miss < 17; ++miss) {
            valve_alive = false;
            commands(period);
            valve_alive = true;
            commands(100 * period);
        }
        for (FakeGateway& gateway : gateways) gateway.running = false;
        run_for(3s);
        ASSERT_EQ(seat.state(valve), FlowState::degraded);
        ASSERT_EQ(left(), 3);
        for (FakeGateway& gateway : gateways) gateway.running = true;
        commands(3s);
        gateways[2].running = false;
        commands(3s);
        ASSERT_EQ(seat.controller.status(valve).cause, Cause::budget_spent);
        seat.statuses.clear();
        gateways[2].running = true;
        commands(10s);
    }

    Seat& seat = add({valve});
    Duration period = 250ms;
};

TEST_F(PardonedValve, ReturnsAtItsUsualPace) {
    play();
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
    EXPECT_EQ(admissions(), 1);
}

TEST_F(PardonedValve, IsNotAdmittedOnlyToBeMarkedAtItsFastestPace) {
    period = 100ms;
    play();
    EXPECT_EQ(admissions(), seat.state(valve) == FlowState::admitted ? 1 : 0);
}

/// A gateway comes to a running plant, and a sensor relapses on its old path for longer than a pardon may wait.
struct LateGateway : testing::Test, Bench {
    LateGateway() {
        gateways[2].running = false;
        admit(seat, pressure);
        run_clean(70);
        gateways[2].running = true;
        run_clean(15);
        for (int mark = 0; mark < 2; ++mark) {
            while (seat.state(pressure) != FlowState::admitted) run_clean(1);
            repeat(3, 1s, [&](int) { sample(pressure, std::nullopt); });
        }
    }
    void run_clean(int seconds) {
        repeat(seconds, 1s, [&](int) { sample(pressure); });
    }

    Seat& seat = add({pressure});
};

TEST_F(LateGateway, LeavesALongTrialAsItIsWhileItCarriesNothing) {
    run_clean(7);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(LateGateway, ShortensThatTrialOnceItCarries) {
    heard_only_by = LinkId{2};
    run_clean(7);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test
