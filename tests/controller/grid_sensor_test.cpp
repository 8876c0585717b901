#include <gmock/gmock.h>

#include "controller/sensor_bench.hpp"

// A sensor that samples as it starts and then at the ticks of a clock, so that a life's second reading is early.
namespace punctual::controller_test {
namespace {

struct GridSensor : testing::Test, SensorBench {
    Seat& open(Duration period) {
        directory.flows[number(pressure)].spec.period = period;
        return add({pressure});
    }

    void restart() {
        run_for(4s);
        restart_sensor();
    }

    void report_for(Duration time) {
        repeat(static_cast<int>(time / 500ms), 500ms, [&](int) { report(); });
    }

    /// Its period is a minute, and each of ten lives ends before its third reading.
    int left_after_short_lives(Duration first_gap) {
        const Seat& seat = open(60s);
        for (int life = 0; life < 10; ++life) {
            restart();
            sample(pressure);
            run_for(first_gap);
            sample(pressure);
            run_for(100ms);
            report_for(40s);
        }
        EXPECT_FALSE(seat.marks(pressure).empty());
        return seat.controller.status(pressure).budget_left;
    }

    /// Its period is 200 ms by the list. In a new life, the first `heard` readings arrive, and then it goes on at
    /// `pace` unheard for as long as it is promised. Returns by how much the charge for that exceeds the misses.
    int overcharge(int heard, Duration first_gap, Duration pace) {
        const Seat& seat = open(200ms);
        report();
        repeat(100, 200ms, [&](int) { sample(pressure); });
        restart_sensor();
        report_for(500ms);
        int left = 0;
        int missed = 0;
        for (int i = 0; seat.state(pressure) == FlowState::admitted; ++i) {
            sample(pressure, i < heard ? std::optional<Duration>(10ms) : std::nullopt);
            if (i + 5 == heard) report();
            run_for(i == 0 ? first_gap : pace);
            if (i < heard) left = seat.controller.status(pressure).budget_left;
            missed += i < heard ? 0 : 1;
        }
        EXPECT_GE(missed, 5);
        restart();
        report_for(3s);
        return left - seat.controller.status(pressure).budget_left - missed;
    }
};

TEST_F(GridSensor, IsChargedNothingHoweverOftenItRestarts) { EXPECT_EQ(left_after_short_lives(1s), 100); }

TEST_F(GridSensor, NorIfItsSecondReadingFollowsItsFirstClosely) { EXPECT_EQ(left_after_short_lives(100ms), 100); }

constexpr Duration closest_steady = 187500us;

TEST_F(GridSensor, PaysForEveryMissAtTheFastestPaceThatItsNoteAllows) {
    EXPECT_THAT(overcharge(40, 50ms, closest_steady), testing::AllOf(testing::Ge(0), testing::Le(1)));
}

TEST_F(GridSensor, IsRefundedNothingIfItsEarlyReadingMayBeAmongTheMisses) {
    EXPECT_GE(overcharge(1, 50ms, closest_steady), 15);
}

TEST_F(GridSensor, PaysForAnAlarmThatBeganWithItsLife) { EXPECT_GE(overcharge(2, 50ms, 50ms), 0); }

TEST_F(GridSensor, PaysForAnOlderAndShorterPeriodThatOnlyItsFirstGapShowed) {
    own_period = 100ms;
    EXPECT_GE(overcharge(2, 100ms, 100ms), 0);
}

}  // namespace
}  // namespace punctual::controller_test
