#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/bench.hpp"

// A sensor that samples as it starts and then at the ticks of a clock, so that a life's second reading is early.
namespace punctual::controller_test {
namespace {

struct GridSensor : testing::Test, Bench {
    Seat& open(Duration period) {
        directory.flows[number(pressure)].spec.period = period;
        return add({pressure});
    }

    /// Returns the serial of the new life's third reading.
    Serial restart() {
        run_for(4s);
        next_serial[pressure] += serial_block - next_serial[pressure] % serial_block;
        return next_serial[pressure] + 2;
    }

    void report_for(Duration time, std::optional<Serial> steady_from) {
        repeat(static_cast<int>(time / 500ms), 500ms, [&](int) {
            Proof report{pressure, next_serial[pressure], now, PathReport{}};
            report.steady_from = steady_from;
            tell(wire::Evidence{.proofs = {report}});
        });
    }

    /// Its period is a minute, and each of ten lives ends before its third reading.
    int left_after_short_lives(Duration first_gap) {
        const Seat& seat = open(60s);
        std::optional<Serial> note;
        for (int life = 0; life < 10; ++life) {
            const Serial third = restart();
            sample(pressure);
            run_for(first_gap);
            sample(pressure);
            run_for(100ms);
            report_for(40s, std::exchange(note, third));
        }
        EXPECT_FALSE(seat.marks(pressure).empty());
        return seat.controller.status(pressure).budget_left;
    }

    /// Its period is 200 ms by the list. In a new life, the first `heard` readings arrive, and then it goes on at
    /// `pace` unheard for as long as it is promised. Returns by how much the charge for that exceeds the misses.
    int overcharge(int heard, Duration first_gap, Duration pace, std::optional<Serial> note) {
        const Seat& seat = open(200ms);
        repeat(100, 200ms, [&](int) { sample(pressure); });
        next_serial[pressure] = serial_block;
        report_for(500ms, 0);
        int left = 0;
        int missed = 0;
        for (int i = 0; seat.state(pressure) == FlowState::admitted; ++i) {
            sample(pressure, i < heard ? std::optional<Duration>(10ms) : std::nullopt);
            run_for(i == 0 ? first_gap : pace);
            if (i < heard) left = seat.controller.status(pressure).budget_left;
            missed += i < heard ? 0 : 1;
        }
        EXPECT_GE(missed, 5);
        restart();
        report_for(3s, note);
        return left - seat.controller.status(pressure).budget_left - missed;
    }
};

TEST_F(GridSensor, IsNotTakenToBeInAlarmHoweverOftenItRestarts) { EXPECT_GE(left_after_short_lives(1s), 60); }

TEST_F(GridSensor, KnownIssueIsChargedAtItsFirstGapIfItRestartsBeforeItsThirdReading) {
    const int left = left_after_short_lives(100ms);
    EXPECT_NONFATAL_FAILURE(EXPECT_GE(left, 60), "left");
}

constexpr Duration closest_steady = 187500us;
constexpr Serial from_third = serial_block + 2;

TEST_F(GridSensor, PaysForEveryMissAtTheFastestPaceThatItsNoteAllows) {
    EXPECT_THAT(overcharge(3, 50ms, closest_steady, from_third), testing::AllOf(testing::Ge(0), testing::Le(1)));
}

TEST_F(GridSensor, IsRefundedNothingIfItsEarlyReadingMayBeAmongTheMisses) {
    EXPECT_GE(overcharge(1, 50ms, closest_steady, from_third), 15);
}

// A device of 0.1.0 has no note after any early second reading, and is charged in the same way.
TEST_F(GridSensor, PaysForAnAlarmThatBeganWithItsLife) { EXPECT_GE(overcharge(2, 50ms, 50ms, std::nullopt), 0); }

TEST_F(GridSensor, PaysForAnOlderAndShorterPeriodThatOnlyItsFirstGapShowed) {
    EXPECT_GE(overcharge(2, 100ms, 100ms, serial_block), 0);
}

}  // namespace
}  // namespace punctual::controller_test
