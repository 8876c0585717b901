// A gateway that is unsure of the controller's clock, as over a slow wire, dates readings earlier than they were sent.
#include <gtest/gtest.h>

#include "controller/bench.hpp"

namespace punctual::controller_test::early_dates_test {
namespace {

constexpr Duration pace = 20ms;

/// By whether the sensor can have alarms, which makes the controller allow for one more reading.
struct EarlyDates : testing::TestWithParam<bool>, Bench {
    EarlyDates() {
        FlowSpec& spec = directory.flows[number(pressure)].spec;
        spec.period = GetParam() ? 1s : pace;
        spec.min_period = pace;
        spec.deadline = 250ms;
        spec.q = 0.9;
    }
    void readings(int count, Duration early_by) {
        repeat(count, pace, [&](int) {
            const Serial serial = next_serial[pressure]++;
            tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now - early_by, early_by}}});
        });
    }
    void lose(int count) {
        repeat(count, pace, [&](int) { ++next_serial[pressure]; });
    }
    void await_admission(const Seat& seat, Duration early_by) {
        for (int i = 0; i < 1000 && seat.state(pressure) != FlowState::admitted; ++i) readings(1, early_by);
        ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    }
    static int charged(const Seat& seat) {
        const FlowStatus status = seat.controller.status(pressure);
        return status.budget - status.budget_left;
    }
};
INSTANTIATE_TEST_SUITE_P(WithAlarms, EarlyDates, testing::Bool());

TEST_P(EarlyDates, LossesJustAfterAnAdmissionAreCharged) {
    const Seat& seat = add({pressure});
    await_admission(seat, 100ms);
    lose(3);
    readings(20, 100ms);
    EXPECT_EQ(charged(seat), 3);
}

TEST_P(EarlyDates, LossesAreChargedIfTheReadingAfterThemIsDatedEarlierThanTheOneBefore) {
    const Seat& seat = add({pressure});
    await_admission(seat, 0ms);
    readings(100, 0ms);
    lose(3);
    readings(20, 50ms);
    EXPECT_EQ(charged(seat), 3);
}

TEST_P(EarlyDates, ARestartIsNotChargedForTheTimeThatItsFirstReadingSpentOnTheWay) {
    const Seat& seat = add({pressure});
    await_admission(seat, 0ms);
    readings(100, 0ms);
    run_for(10 * pace);
    next_serial[pressure] = serial_block + 1;
    const Instant sent = now;
    run_for(200ms);
    tell(wire::Evidence{.arrivals = {{pressure, serial_block, payload_of(0), sent, now - sent}}});
    run_for(100ms);
    EXPECT_GE(charged(seat), 10);
    EXPECT_LE(charged(seat), 13);
}

TEST_P(EarlyDates, AReadingFromJustAfterAnAdmissionCountsAsPromised) {
    const Seat& seat = add({pressure});
    await_admission(seat, 100ms);
    readings(1, 100ms);
    EXPECT_TRUE(seat.readings.back().promised);
}

}  // namespace
}  // namespace punctual::controller_test::early_dates_test
