// That a mark comes when it should, and for the right cause.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/controller/delivery/pause_watch.hpp"
#include "support/known_issue.hpp"

namespace punctual::controller_test {
namespace {

struct Marks : testing::Test, Bench {
    FlowSpec& spec = directory.flows[number(pressure)].spec;

    void readings(int count, std::optional<Duration> delay = 10ms) {
        repeat(count, spec.period, [&](int) { sample(pressure, delay); });
    }
};

TEST_F(Marks, AQuietSensorHasNoneForAGatewayThatItHasLeft) {
    spec.period = 50ms;
    Seat& seat = add({pressure});
    readings(200);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    const auto heartbeats = [&] { repeat(10, 500ms, [&](int) { prove(pressure); }); };
    seat.deaf_to = {LinkId{0}};
    prove(pressure);
    seat.deaf_to.clear();
    gateways[0].running = false;
    heartbeats();
    EXPECT_THAT(seat.marks(pressure), testing::IsEmpty()) << seat.marks(pressure).at(0).reason;
}

TEST_F(Marks, TwoReadingsThatAreSentAsAPairAreOverRate) {
    Seat& seat = add({pressure});
    readings(20);
    sample(pressure);
    run_for(1ms);
    readings(3);
    ASSERT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_EQ(seat.marks(pressure).front().cause, Cause::over_rate) << seat.marks(pressure).front().reason;
}

class AllLate : public Marks, public testing::WithParamInterface<int> {};

TEST_P(AllLate, ASlowFlowIsMarkedByItsThirdReadingAndStaysSo) {
    spec.period = spec.min_period = 1ms * GetParam();
    Seat& seat = add({pressure});
    const auto run = [&](int count, Duration delay) {
        repeat(count * GetParam() / 500, 500ms,
               [&](int i) { i % (GetParam() / 500) == 0 ? sample(pressure, delay) : prove(pressure); });
    };
    run(300, 10ms);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    seat.statuses.clear();
    const Instant due = now + 2 * spec.period + spec.deadline + 250ms;
    run(30, 200ms);
    ASSERT_FALSE(seat.statuses.empty());
    EXPECT_LE(seat.statuses.front().since, due);
    EXPECT_THAT(seat.statuses, testing::Each(testing::Field(&FlowStatus::state, FlowState::degraded)));
}

INSTANTIATE_TEST_SUITE_P(PeriodMs, AllLate, testing::Values(1000, 2000, 4000, 10'000));

/// Two outages in an alarm have left a sensor too little for a third, and the alarm has ended.
struct SpentInAnAlarm : Marks {
    SpentInAnAlarm() {
        spec.period = 250ms;
        gateways[2].running = false;
        seat = &add({pressure});
        readings(100);
        for (int outage = 0; outage < 2; ++outage) {
            alarm(400);
            alarm(50, std::nullopt);
        }
        alarm(100);
        readings(200);
    }
    void alarm(int count, std::optional<Duration> delay = 10ms) {
        repeat(count, spec.min_period, [&](int) { sample(pressure, delay); });
    }

    Seat* seat = nullptr;
};

TEST_F(SpentInAnAlarm, ASensorWaitsForTheBudgetOfItsNextAlarm) {
    const FlowStatus status = seat->controller.status(pressure);
    ASSERT_GE(status.budget_left, 10) << "enough for its calm pace";
    EXPECT_EQ(status.cause, Cause::budget_spent);
}

TEST_F(SpentInAnAlarm, AStallOfTheControllerIsNoGatewaysReturn) {
    seat->running = false;
    readings(6);
    seat->running = true;
    readings(100);
    EXPECT_EQ(seat->controller.status(pressure).cause, Cause::budget_spent);
}

TEST_F(SpentInAnAlarm, OneWhoseMissesHaveAgedSinceThenKeepsItsPromiseInAnAlarm) {
    gateways[2].running = true;
    readings(2000);
    seat->statuses.clear();
    alarm(400);
    EXPECT_TRUE(seat->statuses.empty());
    EXPECT_EQ(seat->state(pressure), FlowState::admitted);
}

TEST_F(SpentInAnAlarm, AfterAGatewaysReturnAnAlarmThatBeginsInAStallStaysWithinWhatIsLeft) {
    gateways[2].running = true;
    for (int i = 0; i < window_messages && seat->state(pressure) != FlowState::admitted; ++i) readings(1);
    ASSERT_EQ(seat->state(pressure), FlowState::admitted);
    const int left = seat->controller.status(pressure).budget_left;
    const std::size_t handed_over = seat->readings.size();
    seat->running = false;
    alarm(34);
    seat->running = true;
    run_for(1ms);
    const int missed = 34 - static_cast<int>(seat->readings.size() - handed_over);
    EXPECT_LE(missed, left);
}

TEST_F(Marks, KnownIssueALossOfAThirdThatNoHopSeesIsMarkedLate) {
    Seat& seat = add({pressure});
    readings(300);
    const Instant first_miss = now;
    repeat(60, 500ms, [&](int i) {
        i % 2 == 0 ? sample(pressure, i % 6 == 0 ? std::nullopt : std::optional(10ms)) : prove(pressure);
    });
    const Duration took = seat.marks(pressure).at(0).since - first_miss;
    expect_known_issue(took, {.right = testing::Le(2s), .at_worst = testing::Le(4s)});
}

/// A sensor at 20 Hz loses a third of its readings over 2 s, most of them in one run.
struct OneLongRunAndALightLoss : Marks {
    const Seat& start() {
        spec.period = 50ms;
        const Seat& started = add({pressure});
        readings(1000);
        return started;
    }
    Duration time_to_mark() {
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
        const Instant first_miss = now;
        readings(11, std::nullopt);
        repeat(200, spec.period, [&](int i) { sample(pressure, i % 8 == 7 ? std::nullopt : std::optional(10ms)); });
        return (seat.marks(pressure).empty() ? now : seat.marks(pressure).front().since) - first_miss;
    }

    const Seat& seat = start();
};

TEST_F(OneLongRunAndALightLoss, IsMarkedWithinTwoSeconds) { EXPECT_LE(to_ms(time_to_mark()), 2000); }

TEST_F(OneLongRunAndALightLoss, IsMarkedWithinTwoSecondsWhileAGatewayFailsOver) {
    gateways[2].running = false;
    EXPECT_LE(to_ms(time_to_mark()), 2000);
}

TEST_F(OneLongRunAndALightLoss, TheRunAloneIsNoMark) {
    gateways[2].running = false;
    readings(11, std::nullopt);
    readings(200);
    EXPECT_THAT(seat.marks(pressure), testing::IsEmpty());
}

TEST_F(Marks, AValveHasNoneForTheCommandsThatWentWithAGatewayAndOneAtItsReturn) {
    Seat& seat = add({valve});
    const auto commands = [&](int count, std::optional<Duration> delay) {
        receipt_delay = [delay] { return delay; };
        repeat(count, 250ms, [&](int) { command(seat); });
    };
    commands(1000, 30ms);
    gateways[2].running = false;
    commands(2, std::nullopt);
    commands(5, 30ms);
    commands(1, std::nullopt);
    commands(20, 30ms);
    EXPECT_EQ(seat.state(valve), FlowState::admitted);
    EXPECT_THAT(seat.marks(valve), testing::IsEmpty());
}

TEST_F(Marks, AValveThatGoesOnMissingAfterAGatewaysLossIsMarkedWithinTwoSeconds) {
    FlowSpec& commanded = directory.flows[number(valve)].spec;
    commanded.period = commanded.min_period = 100ms;
    commanded.q = 0.95;
    Seat& seat = add({valve});
    const auto commands = [&](int count, std::optional<Duration> delay) {
        receipt_delay = [delay] { return delay; };
        repeat(count, 100ms, [&](int) { command(seat); });
    };
    commands(1000, 30ms);
    gateways[2].running = false;
    const Instant first_miss = now;
    commands(5, std::nullopt);
    repeat(20, 0s, [&](int) {
        commands(2, 30ms);
        commands(1, std::nullopt);
        commands(4, 30ms);
    });
    EXPECT_LE(to_ms(seat.marks(valve).at(0).since - first_miss), 2000);
}

/// Four outages of 3 s, each as soon as the flow is admitted, then 20 s of calm and a fifth.
struct FiveOutages : Marks {
    FiveOutages() {
        spec.period = spec.min_period = 100ms;
        spec.q = 0.9;
    }

    Duration stays_out_after(const std::function<void()>& outage) {
        Seat& seat = add({pressure});
        const auto await_admission = [&] {
            const Instant from = now;
            while (seat.state(pressure) != FlowState::admitted && now < from + 300s) readings(1);
            EXPECT_EQ(seat.state(pressure), FlowState::admitted);
            return now - from;
        };
        for (int i = 0; i < 4; ++i) {
            await_admission();
            outage();
        }
        readings(200);
        outage();
        return await_admission();
    }
};

TEST_F(FiveOutages, ASensorThatFrozeIsBackWithinAMinute) {
    EXPECT_LE(stays_out_after([&] { run_for(3s); }), 60s);
}

TEST_F(FiveOutages, ASensorThatRestartedIsBackWithinAMinute) {
    const auto restart = [&] {
        run_for(3s);
        next_serial[pressure] = (next_serial[pressure] / serial_block + 1) * serial_block;
    };
    EXPECT_LE(stays_out_after(restart), 60s);
}

TEST_F(FiveOutages, LimitOneWhosePathFailedStaysOutForOverAMinute) {
    const Duration out_for = stays_out_after([&] { readings(30, std::nullopt); });
    expect_known_issue(out_for, {.right = testing::Le(60s), .at_worst = testing::Le(170s)});
}

TEST(PauseWatch, NeitherLossNorANewBlockNorASlowSenderIsAStop) {
    const FlowSpec spec{.period = 100ms, .min_period = 50ms};
    control::PauseWatch watch;
    Serial serial = serial_block - 50;
    Instant sent{1s};
    const auto next = [&](Serial readings, Duration gap) {
        return watch.on_reading(serial += readings, sent += gap, spec);
    };
    EXPECT_FALSE(next(1, 100ms));
    EXPECT_FALSE(next(1, 100ms));
    EXPECT_FALSE(next(30, 3s));
    EXPECT_FALSE(next(60, 3s));
    EXPECT_FALSE(next(600, 63s));
    EXPECT_TRUE(next(2, 3s));
    EXPECT_FALSE(next(1, 1s));
    EXPECT_FALSE(next(3, 3s));
}

TEST_F(Marks, KnownIssueAHeartbeatThatStandsForASecondAtARelayMakesItsDeviceSilent) {
    spec.period = 10s;
    Seat& seat = add({pressure});
    repeat(2000, 1s, [&](int i) { i % 10 == 0 ? sample(pressure) : prove(pressure); });
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    sample(pressure);
    const Instant sent = now + 1350ms;
    run_for(2350ms);
    tell(wire::Evidence{.proofs = {{.flow = pressure, .sent_after = sent}}});
    ASSERT_EQ(seat.marks(pressure).size(), 1);
    expect_known_issue(seat.marks(pressure).front().cause,
                       {.right = testing::Ne(Cause::device_silent), .at_worst = Cause::device_silent});
}

TEST_F(Marks, KnownIssueAPathThatMissesInBurstsIsMarkedThreeTimesInAMinute) {
    spec.period = spec.min_period = 100ms;
    spec.q = 0.9;
    Seat& seat = add({pressure});
    readings(600);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    int marks = 0;
    for (int burst = 0; burst < 3; ++burst) {
        const bool admitted = seat.state(pressure) == FlowState::admitted;
        readings(30, std::nullopt);
        marks += admitted && seat.state(pressure) == FlowState::degraded ? 1 : 0;
        readings(220);
    }
    expect_known_issue(marks, {.right = testing::Lt(3), .at_worst = testing::Eq(3)});
}

}  // namespace
}  // namespace punctual::controller_test
