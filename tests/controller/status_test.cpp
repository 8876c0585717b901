#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/bench.hpp"
#include "punctual/core/random.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

struct Status : testing::Test, Bench {
    Seat& seat = add({pressure});

    void expect_one_mark(Cause cause, Instant by, FlowId flow = pressure) const {
        const std::vector<FlowStatus> marks = seat.marks(flow);
        ASSERT_EQ(marks.size(), 1);
        EXPECT_EQ(name(marks[0].cause), name(cause));
        EXPECT_LE(marks[0].since, by);
        EXPECT_FALSE(marks[0].reason.empty());
    }
    void run_clean(int count, Duration period) {
        repeat(count, period, [&](int) { sample(pressure); });
    }
};

TEST_F(Status, AFlowThatIsNeverHeardIsRefusedAndOneNotOpenedStaysPending) {
    run_for(55s);
    EXPECT_EQ(seat.state(pressure), FlowState::refused);
    EXPECT_THAT(seat.controller.status(pressure).reason, HasSubstr("PT-1 has not been heard"));
    EXPECT_EQ(seat.state(level), FlowState::pending);
    seat.controller.open(level);
    run_for(9500ms);
    EXPECT_EQ(seat.state(level), FlowState::refused);
    admit(seat, level);
}

TEST_F(Status, ASilentDeviceIsMarkedWithinTwoSecondsAndReturnsAfterTwoMore) {
    admit(seat, pressure);
    sample(pressure);
    const Instant lost = now;
    run_for(2100ms);
    expect_one_mark(Cause::device_silent, lost + 2s);
    run_clean(50, 50ms);
    ASSERT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_GE(seat.statuses.back().since - seat.marks(pressure)[0].since, 2s);
}

TEST_F(Status, ProofsDoNotHideThatNoGatewayCanReplicate) {
    admit(seat, pressure);
    for (FakeGateway& gateway : gateways) gateway.ready = false;
    const Instant lost = now;
    repeat(20, 500ms, [&](int) { prove(pressure); });
    expect_one_mark(Cause::no_replica, lost + 1400ms);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Status, EveryFlowReturnsAfterTenMinutesWithoutGateways) {
    admit(seat, pressure);
    for (FakeGateway& gateway : gateways) gateway.running = false;
    const Instant lost = now;
    run_clean(600, 1s);
    expect_one_mark(Cause::no_gateway, lost + 2s);
    for (FakeGateway& gateway : gateways) gateway.running = true;
    run_clean(4, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, OneMissOfASlowFlowPassesAndTwoRunningMarkItInTime) {
    admit(seat, pressure);
    run_clean(30, 1s);
    repeat(1, 1s, [&](int) { sample(pressure, 200ms); });
    run_clean(30, 1s);
    EXPECT_TRUE(seat.marks(pressure).empty());
    repeat(2, 1s, [&](int) { sample(pressure, 200ms); });
    // This one is on time, but an alarm could yet fill its slice with misses.
    const Instant third = now;
    run_clean(1, 1s);
    expect_one_mark(Cause::missing, third + 120ms + 250ms);
}

TEST_F(Status, ASlowFlowsMarkDoesNotWaitOnceItIsCertain) {
    admit(seat, pressure);
    run_clean(60, 1s);
    const Instant second_miss = now + 1s;
    repeat(2, 1s, [&](int) { sample(pressure, 200ms); });
    run_clean(2, 1s);
    expect_one_mark(Cause::missing, second_miss + 400ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AnAlarmThatIsLostWholeAfterASlowFlowsMissIsMarkedInTime) {
    directory.flows[0].spec.period = 3s;
    Seat& slow = add({pressure});
    repeat(30, 1s, [&](int i) { i % 3 == 0 ? sample(pressure) : prove(pressure); });
    sample(pressure, 200ms);
    run_for(1400ms);
    prove(pressure);
    run_for(10ms);
    const Instant third_slice = now + 1s;
    repeat(60, 50ms, [&](int) { sample(pressure, std::nullopt); });
    ASSERT_EQ(slow.marks(pressure).size(), 1);
    EXPECT_LE(slow.marks(pressure)[0].since, third_slice + 120ms + 250ms);
}

TEST_F(Status, ShortBurstsOfMissesDoNotMarkAFastFlow) {
    admit(seat, pressure);
    repeat(6000, 50ms, [&](int i) { sample(pressure, i % 500 >= 485 ? std::nullopt : std::optional(90ms)); });
    EXPECT_TRUE(seat.marks(pressure).empty());
    EXPECT_NEAR(seat.controller.status(pressure).budget_left, 100 - 4 * 15, 15);
}

TEST_F(Status, AFlowOfWhichSeventyPercentArriveIsMarkedAndStaysMarked) {
    admit(seat, pressure);
    run_clean(400, 50ms);
    const Instant worse = now;
    repeat(4000, 50ms, [&](int i) { sample(pressure, i % 10 % 3 == 1 ? std::nullopt : std::optional(10ms)); });
    expect_one_mark(Cause::missing, worse + 2s);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Status, AFlowReturnsOnAGoodRecordThoughItIsNeverCleanForLong) {
    admit(seat, pressure);
    run_clean(400, 50ms);
    repeat(40, 50ms, [&](int i) { sample(pressure, i % 3 == 0 ? std::nullopt : std::optional(10ms)); });
    ASSERT_EQ(seat.state(pressure), FlowState::degraded);
    repeat(80, 50ms, [&](int i) { sample(pressure, i % 28 == 14 ? std::nullopt : std::optional(10ms)); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AFlowThatHasGoneOnMissingNeedsALongerLull) {
    admit(seat, pressure);
    repeat(400, 50ms, [&](int i) { sample(pressure, i % 3 == 0 ? std::nullopt : std::optional(10ms)); });
    run_clean(90, 50ms);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    run_clean(20, 50ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AFlowWithALongDeadlineIsMarkedLongBeforeItHasPassed) {
    directory.flows[0].spec.deadline = 60s;
    Seat& patient = add({pressure});
    admit(patient, pressure);
    repeat(40, 250ms, [&](int) {
        sample(pressure, std::nullopt);
        prove(pressure);
    });
    EXPECT_EQ(patient.state(pressure), FlowState::degraded);
}

TEST_F(Status, ABadVerdictMarksAFlowOnlyIfItLasts) {
    admit(seat, pressure);
    const PathReport slow{.verdict = Verdict::path_too_slow, .hops = 2, .via = level_device};
    prove(pressure, slow);
    run_for(500ms);
    run_clean(5, 1s);
    EXPECT_TRUE(seat.marks(pressure).empty());
    const Instant worse = now;
    repeat(3, 1s, [&](int) { prove(pressure, slow); });
    expect_one_mark(Cause::path_too_slow, worse + 1s);
}

TEST_F(Status, ASensorsWordOfWeakLinksMarksItAtOnce) {
    admit(seat, pressure);
    prove(pressure, PathReport{.verdict = Verdict::weak_link});
    run_for(1ms);
    expect_one_mark(Cause::weak_link, now);
}

TEST_F(Status, FrequentMessagesOnTimeOutweighAGloomyForecastUntilTwoMiss) {
    admit(seat, pressure);
    run_clean(200, 50ms);
    const auto run_unfit = [&](int count, bool lost) {
        repeat(count, 50ms, [&](int) {
            const Serial serial = next_serial[pressure]++;
            if (!lost) tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now, 0us, false}}});
        });
    };
    run_unfit(200, false);
    EXPECT_TRUE(seat.marks(pressure).empty());
    run_unfit(2, true);
    run_unfit(3, false);
    expect_one_mark(Cause::busy_relay, now);
}

TEST_F(Status, ASlowFlowIsMarkedOnAGloomyForecastAndReturnsOnceItsRecordRefutesIt) {
    admit(seat, pressure);
    run_clean(100, 1s);
    const Instant worse = now;
    repeat(100, 1s, [&](int) {
        prove(pressure, PathReport{.verdict = Verdict::busy_relay});
        const Serial serial = next_serial[pressure]++;
        tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now, 0us, false}}});
    });
    expect_one_mark(Cause::busy_relay, worse + 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_GE(seat.statuses.back().since, worse + 20s);
}

/// A slow flow has been on time through five spells of a bound just over its deadline.
struct RefutedForecast : Status {
    RefutedForecast() {
        admit(seat, pressure);
        for (int spell = 0; spell < 5; ++spell) {
            run_under(25, 130ms);
            run_under(5, 110ms);
        }
        EXPECT_EQ(seat.marks(pressure).size(), 1);
    }

    void run_under(int count, std::optional<Duration> bound) {
        const bool fits = bound && bound < 120ms;
        repeat(count, 1s, [&](int) {
            prove(pressure, PathReport{.verdict = fits ? Verdict::fits : Verdict::path_too_slow, .bound = bound});
            const Serial serial = next_serial[pressure]++;
            tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now, 0us, fits}}});
        });
    }
};

TEST_F(RefutedForecast, MarksAgainOnceTheFlowMisses) {
    repeat(1, 1s, [&](int) { sample(pressure, 200ms); });
    run_under(1, 130ms);
    repeat(1, 1s, [&](int) { sample(pressure, 200ms); });
    run_under(2, 130ms);
    EXPECT_EQ(seat.marks(pressure).size(), 2);
}

TEST_F(RefutedForecast, MarksAgainWhenItGetsMuchWorseUntilThatIsRefutedToo) {
    run_under(2, 200ms);
    EXPECT_EQ(seat.marks(pressure).size(), 2);
    run_under(10, 200ms);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    run_under(60, 200ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_EQ(seat.marks(pressure).size(), 2);
}

TEST_F(RefutedForecast, MarksOnceWhenThereIsNoBoundAnyMore) {
    run_under(200, std::nullopt);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_EQ(seat.marks(pressure).size(), 2);
}

TEST_F(RefutedForecast, MarksNothingWhileItOnlyWavers) {
    run_under(10, 160ms);
    EXPECT_EQ(seat.marks(pressure).size(), 1);
}

TEST_F(Status, ASuccessorAnswersOnlyForWhatWasSentBeforeAMark) {
    admit(seat, pressure);
    run_clean(100, 50ms);
    repeat(4, 50ms, [&](int) { sample(pressure, std::nullopt); });
    prove(pressure, PathReport{.verdict = Verdict::over_rate});
    run_for(110ms);
    seat.running = false;
    Seat& successor = add({pressure});
    run_for(1s);
    EXPECT_THAT(successor.controller.status(pressure).budget_left, testing::AllOf(testing::Ge(92), testing::Le(96)));
}

TEST_F(Status, AnOutageInAnAlarmMayUseTheWholeBudgetButForOneReadingOutOfTurn) {
    directory.flows[0].spec.q = 0.99;
    Seat& strict = add({pressure});
    run_clean(500, 50ms);
    ASSERT_EQ(strict.state(pressure), FlowState::admitted);
    const Instant last_sent = now - 50ms;
    run_for(2s);
    // The host may wake the controller late, and the sensor's timer may run fast.
    const Instant mark = strict.marks(pressure).at(0).since + ControllerConfig{}.lateness;
    EXPECT_EQ((mark - last_sent) / scaled(50ms, untold_gap), miss_budget(0.99) - 1);
}

TEST_F(Status, ASensorThatIsALittleOverItsRateIsChargedAtTheRateThatItKeeps) {
    directory.flows[0].spec.q = 0.99;
    Seat& strict = add({pressure});
    run_clean(460, 50ms);
    run_clean(40, 43ms);
    ASSERT_EQ(strict.state(pressure), FlowState::admitted);
    repeat(21, 43ms, [&](int i) { EXPECT_TRUE(i < 20 || strict.state(pressure) == FlowState::degraded); });
}

TEST_F(Status, OneReadingThatCameTooSoonIsEnoughToChargeTheSilenceAfterItAtItsPace) {
    admit(seat, pressure);
    run_clean(2, 5ms);
    repeat(101, 5ms, [&](int i) { EXPECT_TRUE(i < 100 || seat.state(pressure) == FlowState::degraded); });
}

TEST_F(Status, AReadingThatPlainlyCameTooSoonCountsThoughItsDevicesWordOfThatIsLost) {
    admit(seat, pressure);
    repeat(2, 5ms, [&](int) {
        const Serial serial = next_serial[pressure]++;
        tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now, 0us}}});
    });
    run_for(100 * 5ms);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Status, ASteadySensorsFirstReadingAfterARestartMayFollowItsLastAtOnce) {
    FlowSpec& spec = directory.flows[0].spec;
    spec.period = spec.min_period = 250ms;
    spec.q = 0.999;
    Seat& strict = add({pressure});
    run_clean(40, 250ms);
    prove(pressure);
    ASSERT_EQ(strict.state(pressure), FlowState::admitted);
    // Its next reading is due now. After that one and a restart, a third could follow in 250 ms.
    run_for(249ms);
    EXPECT_EQ(strict.state(pressure), FlowState::degraded);
}

TEST_F(Status, OneShortGapDoesNotRaiseTheChargeForTheOutageBeforeIt) {
    admit(seat, pressure);
    run_clean(20, 50ms);
    repeat(99, 50ms, [&](int) { sample(pressure, std::nullopt); });
    repeat(1, 10ms, [&](int) { sample(pressure, std::nullopt); });
    run_clean(20, 50ms);
    EXPECT_GE(seat.controller.status(pressure).budget_left, 100 - 42);
}

TEST_F(Status, AnAlarmsFirstReadingMayFollowTheLastAtOnce) {
    admit(seat, pressure);
    run_clean(1, 5ms);
    run_clean(20, 50ms);
    run_for(1500ms);
    EXPECT_TRUE(seat.marks(pressure).empty());
}

TEST_F(Status, NoMoreReadingsWaitForALostOneThanTheBudgetCouldLose) {
    directory.flows[0].spec.deadline = 3s;
    directory.flows[0].spec.q = 0.99;
    Seat& patient = add({pressure});
    repeat(1000, 50ms, [&](int i) {
        EXPECT_LE(next_serial[pressure] - patient.readings.size(), 20);
        sample(pressure, i == 500 ? std::nullopt : std::optional(10ms));
    });
    EXPECT_TRUE(patient.marks(pressure).empty());
    EXPECT_EQ(patient.controller.status(pressure).budget_left, 19);
}

TEST_F(Status, ASuccessorAnswersForTheReadingsThatWereWaitingInItsPredecessor) {
    directory.flows[0].spec.deadline = 3s;
    seat.running = false;
    Seat& patient = add({pressure});
    repeat(250, 50ms, [&](int i) { sample(pressure, i == 235 ? std::nullopt : std::optional(10ms)); });
    patient.running = false;
    Seat& successor = add({pressure});
    run_for(1s);
    EXPECT_LE(successor.controller.status(pressure).budget_left, 100 - 41 - 14) << "an outage, and the 14 that waited";
}

TEST_F(Status, AFlowWhoseNewsIsTooSlowForItsBudgetFailsItsTrial) {
    directory.flows[0].spec.q = 0.99;
    Seat& strict = add({pressure});
    run_clean(100, 1s);
    EXPECT_EQ(strict.state(pressure), FlowState::refused);
    EXPECT_THAT(strict.controller.status(pressure).reason, HasSubstr("too short to be sure of news"));
}

TEST_F(Status, EachRelapseLengthensTheTrialAndAPromiseThatPaysItsWayEndsThat) {
    admit(seat, pressure);
    const auto seconds_out = [&] {
        repeat(3, 1s, [&](int) { sample(pressure, std::nullopt); });
        int seconds = 0;
        for (; seat.state(pressure) != FlowState::admitted; ++seconds) run_clean(1, 1s);
        run_clean(1, 1s);
        return seconds;
    };
    for (const int trial : {1, 8, 16, 32}) EXPECT_NEAR(seconds_out(), trial + 1, 1);
    run_clean(180, 1s);
    EXPECT_LE(seconds_out(), 3);
}

TEST_F(Status, ScatteredMissesFailTheTestEvenWhileAGatewayFailsOver) {
    admit(seat, pressure);
    run_clean(600, 50ms);
    gateways[2].running = false;
    repeat(20, 50ms, [&](int i) { sample(pressure, i % 2 == 0 ? std::nullopt : std::optional(10ms)); });
    run_clean(20, 50ms);
    ASSERT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_EQ(seat.marks(pressure).front().cause, Cause::missing);
}

TEST_F(Status, AFlowServesItsTrialWhileAHopStillWarns) {
    admit(seat, pressure);
    run_clean(400, 50ms);
    const auto run_warned = [&](int count, int first_misses) {
        repeat(count, 50ms, [&](int i) {
            Proof proof{pressure, next_serial[pressure], now};
            proof.weak_hop = level_device;
            tell(wire::Evidence{.proofs = {proof}});
            sample(pressure, i < first_misses ? std::nullopt : std::optional(10ms));
        });
    };
    run_warned(10, 2);
    ASSERT_EQ(seat.controller.status(pressure).cause, Cause::weak_link);
    run_warned(40, 0);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, LullsThatPayForEachBadSpellDoNotLetAFastFlowRelapseForEver) {
    admit(seat, pressure);
    for (int spell = 0; spell < 12; ++spell) {
        repeat(40, 50ms, [&](int i) { sample(pressure, i % 2 == 0 ? std::nullopt : std::optional(10ms)); });
        for (int i = 0; i < 600 && seat.state(pressure) != FlowState::admitted; ++i) run_clean(1, 50ms);
    }
    EXPECT_EQ(seat.marks(pressure).size(), 3);
    run_clean(2400, 50ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AFlowWithLittleAllowanceIsMarkedBeforeAnOutageCanExceedIt) {
    admit(seat, pressure);
    for (int mark = 0; mark < 3; ++mark) {
        run_clean(30, 50ms);
        prove(pressure, PathReport{.verdict = Verdict::weak_link});
        run_for(1ms);
        while (seat.state(pressure) != FlowState::admitted) run_clean(1, 50ms);
    }
    ASSERT_EQ(seat.marks(pressure).size(), 3);
    // One stretch has 60 messages on time, and can bear 20 misses.
    repeat(20, 50ms, [&](int) { sample(pressure, std::nullopt); });
    EXPECT_EQ(seat.marks(pressure).size(), 4);
}

TEST_F(Status, AValveDoesNotSpendTheLastOfItsBudgetInALull) {
    gateways[2].running = false;
    Seat& commander = add({valve}, {.name = "other"});
    admit(commander, valve);
    const auto run = [&](Duration time, bool works) {
        receipt_delay = [works] { return works ? std::optional(30ms) : std::nullopt; };
        repeat(static_cast<int>(time / 250ms), 250ms, [&](int) { command(commander); });
    };
    run(60s, true);
    for (Duration lull = 2s; lull < 20s; lull *= 2) {
        run(100s, false);
        run(lull, true);
    }
    run(10s, false);
    EXPECT_EQ(commander.marks(valve).size(), 1);
    gateways[2].running = true;
    run(10s, true);
    EXPECT_EQ(commander.state(valve), FlowState::admitted);
}

TEST_F(Status, ASlowValveReturnsWithBudgetForTheReceiptsThatItHasInFlight) {
    Seat& commander = add({valve}, {.name = "other"});
    admit(commander, valve);
    int sent = 0;
    receipt_delay = [&] { return ++sent > 200 && sent % 105 == 0 && sent < 1790 ? std::nullopt : std::optional(30ms); };
    repeat(1850, 250ms, [&](int) { command(commander); });
    receipt_delay = [] { return 30ms; };
    valve_alive = false;
    run_for(3s);
    valve_alive = true;
    repeat(160, 250ms, [&](int) { command(commander); });
    ASSERT_THAT(commander.controller.status(valve).budget_left, testing::AnyOf(4, 5));
    EXPECT_EQ(commander.state(valve), FlowState::admitted);
}

TEST_F(Status, ASlowFlowThatGoesOnMissingIsNotReadmittedForAFewLuckyReadings) {
    admit(seat, pressure);
    run_clean(100, 1s);
    repeat(24, 1s, [&](int i) {
        sample(pressure, i % 4 == 0 ? std::optional(10ms) : std::nullopt);
        after(500ms, [&] { prove(pressure, PathReport{.verdict = Verdict::weak_link}); });
    });
    repeat(60, 1s, [&](int i) { sample(pressure, i % 6 < 3 ? std::nullopt : std::optional(10ms)); });
    EXPECT_EQ(seat.marks(pressure).size(), 1);
    run_clean(8, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, ASlowFlowWaitsHalfAsLongAsItsLinkWasWeak) {
    admit(seat, pressure);
    run_clean(100, 1s);
    repeat(24, 1s, [&](int i) {
        sample(pressure, i % 6 == 0 ? std::nullopt : std::optional(10ms));
        after(500ms, [&] { prove(pressure, PathReport{.verdict = Verdict::weak_link}); });
    });
    prove(pressure, PathReport{});
    run_clean(8, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    run_clean(8, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, RelapsesBeforeAnAlarmAreNotHeldAgainstAFlowInIt) {
    admit(seat, pressure);
    for (int mark = 0; mark < 3; ++mark) {
        repeat(3, 1s, [&](int) { sample(pressure, std::nullopt); });
        while (seat.state(pressure) != FlowState::admitted) run_clean(1, 1s);
    }
    run_clean(40, 50ms);
    repeat(42, 50ms, [&](int) { sample(pressure, std::nullopt); });
    ASSERT_EQ(seat.marks(pressure).size(), 4);
    run_clean(45, 50ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AGatewayThatComesLetsAFlowThatKeptRelapsingBackSoon) {
    gateways[2].running = false;
    admit(seat, pressure);
    repeat(300, 1s, [&](int i) { sample(pressure, i % 25 < 3 ? std::nullopt : std::optional(10ms)); });
    ASSERT_EQ(seat.state(pressure), FlowState::degraded);
    gateways[2].running = true;
    run_clean(5, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AReadingThatWaitsBehindAGapDoesNotPutOffTheMarkForIt) {
    admit(seat, pressure);
    FlowSpec& spec = directory.flows[number(pressure)].spec;
    spec.deadline = 3s;
    ++directory.version;
    tell(wire::DirectoryUpdate{directory});
    run_clean(10, 1s);
    ASSERT_EQ(seat.controller.status(pressure).deadline, 3s);
    repeat(3, 1s, [&](int) {
        sample(pressure, std::nullopt);
        prove(pressure);
    });
    // The third slice began a second ago.
    run_clean(2, 1s);
    prove(pressure);
    run_for(250ms);
    EXPECT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Status, TwoControllersThatMarkAFlowAtOneInstantWriteRowsWithDifferentSerials) {
    Seat& standby = add({pressure, valve}, {.role = ControllerRole::standby});
    admit(seat, pressure);
    run_clean(10, 1s);
    ASSERT_TRUE(standby.controller.status(valve).in_charge);
    run_for(3s);
    ASSERT_EQ(seat.marks(pressure).back().since, standby.marks(pressure).back().since);
    std::set<Serial> serials;
    for (const FakeGateway& gateway : gateways) {
        for (const HistoryRow& row : gateway.rows) {
            if (row.flow == pressure && row.code == number(FlowState::degraded)) serials.insert(row.serial);
        }
    }
    EXPECT_EQ(serials.size(), 2);
}

TEST_F(Status, ASuccessorDoesNotAnswerForThePromisesOfAControllerThatStillClaimsAValve) {
    seat.controller.open(valve);
    run_clean(200, 50ms);
    Seat& standby = add({pressure, valve}, {.role = ControllerRole::standby});
    run_clean(20, 50ms);
    EXPECT_EQ(standby.controller.status(pressure).budget_left, 100);
    seat.running = false;
    run_clean(200, 50ms);
    Seat& restarted = add({pressure});
    run_clean(20, 50ms);
    EXPECT_EQ(restarted.controller.status(pressure).budget_left, 100 - 41) << "the first has died since";
}

TEST_F(Status, InheritedMissesHaveAgedByTheReadingsSinceTheirCheckpoint) {
    admit(seat, pressure);
    repeat(1900, 50ms, [&](int i) { sample(pressure, i == 100 ? std::nullopt : std::optional(10ms)); });
    seat.running = false;
    Seat& successor = add({pressure});
    run_clean(100, 50ms);
    EXPECT_EQ(successor.controller.status(pressure).budget_left, 99 - 41);
    run_clean(110, 50ms);
    EXPECT_EQ(successor.controller.status(pressure).budget_left, 100 - 41);
}

TEST_F(Status, AControllerIsNotChargedForWhatALiveOneMayNotHaveSeen) {
    run_clean(40, 50ms);
    Seat& later = add({pressure});
    run_clean(200, 50ms);
    EXPECT_EQ(later.controller.status(pressure).budget_left, 100);
}

TEST_F(Status, ASensorThatSendsTooFastIsNamed) {
    admit(seat, pressure);
    prove(pressure, PathReport{.verdict = Verdict::over_rate});
    run_for(1ms);
    expect_one_mark(Cause::over_rate, now);
    EXPECT_THAT(seat.statuses.back().reason, HasSubstr("PT-1"));
}

TEST_F(Status, AFlowThatWasShedKeepsThatReasonBetweenItsReports) {
    admit(seat, pressure);
    repeat(3, 6s, [&](int) { prove(pressure, PathReport{.verdict = Verdict::shed}); });
    EXPECT_EQ(seat.statuses.back().cause, Cause::shed);
    run_for(10s);
    EXPECT_EQ(seat.statuses.back().cause, Cause::device_silent);
}

TEST_F(Status, AFlowOfPriority0ThatWasShedIsNotToldOfHigherOnes) {
    admit(seat, pressure);
    prove(pressure, PathReport{.verdict = Verdict::shed});
    run_for(1ms);
    expect_one_mark(Cause::shed, now);
    EXPECT_THAT(seat.statuses.back().reason, HasSubstr("has no room for all its flows"));
    EXPECT_THAT(seat.statuses.back().reason, testing::Not(HasSubstr("higher")));
}

TEST(Reason, ForMissesNamesTheRationOnlyIfTheValveCanHaveOne) {
    for (const std::uint8_t priority : {0, 3}) {
        Bench bench;
        bench.directory.flows.at(number(valve)).spec.priority = priority;
        Seat& seat = bench.add({valve});
        bench.admit(seat, valve);
        bench.receipt_delay = [] { return std::nullopt; };
        bench.repeat(12, 250ms, [&](int) { bench.command(seat); });
        ASSERT_FALSE(seat.marks(valve).empty());
        const FlowStatus mark = seat.marks(valve).front();
        EXPECT_EQ(name(mark.cause), name(Cause::missing));
        EXPECT_EQ(mark.reason.find("rationed") != std::string::npos, priority != 0) << mark.reason;
    }
}

TEST_F(Status, ADeadRelayIsBlamedForTheDevicesBehindIt) {
    seat.controller.open(level);
    prove(pressure, PathReport{.hops = 2, .via = level_device});
    prove(level, PathReport{.hops = 1, .via = Address{0}});
    admit(seat, pressure);
    run_for(2s);
    EXPECT_EQ(seat.controller.status(pressure).blame, level_device);
}

TEST_F(Status, AFlowWithoutBudgetForAnotherOutageWaitsForItsMissesToAge) {
    admit(seat, pressure);
    for (int outage = 0; outage < 2; ++outage) {
        run_clean(200, 50ms);
        repeat(60, 50ms, [&](int) { sample(pressure, std::nullopt); });
    }
    run_clean(1000, 50ms);
    EXPECT_EQ(seat.controller.status(pressure).cause, Cause::budget_spent);
    run_clean(1000, 50ms);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AnOutageLongerThanAWindowLeavesTheWholeBudget) {
    admit(seat, pressure);
    run_clean(20, 50ms);
    repeat(2100, 50ms, [&](int) { sample(pressure, std::nullopt); });
    run_clean(5, 50ms);
    EXPECT_EQ(seat.controller.status(pressure).budget_left, 100);
}

TEST_F(Status, ALullBetweenLateProofsIsNoRecovery) {
    admit(seat, pressure);
    run_clean(100, 50ms);
    repeat(60, 50ms, [&](int) { sample(pressure, std::nullopt); });
    repeat(400, 50ms, [&](int i) { sample(pressure, i % 28 == 0 ? std::optional(200ms) : std::nullopt); });
    EXPECT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
}

TEST_F(Status, AFlowThatKeepsFallingSilentIsSoonHeldOut) {
    admit(seat, pressure);
    repeat(600, 1s, [&](int i) { sample(pressure, i % 25 == 24 ? std::nullopt : std::optional(10ms)); });
    EXPECT_LE(seat.marks(pressure).size(), 4);
}

TEST_F(Status, OneSilenceAfterAMarkForMissesDoesNotLengthenThatWait) {
    admit(seat, pressure);
    repeat(2, 1s, [&](int) {
        sample(pressure, std::nullopt);
        prove(pressure);
    });
    run_clean(25, 1s);
    run_for(2s);
    run_clean(17, 1s);
    ASSERT_EQ(seat.marks(pressure).size(), 2);
    EXPECT_EQ(seat.marks(pressure).back().cause, Cause::device_silent);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, AFlowThatWasMarkedForMissesWaitsAgainstChatterForFifteenSecondsAtMost) {
    admit(seat, pressure);
    for (int spell = 0; spell < 2; ++spell) {
        run_clean(25, 1s);
        repeat(2, 1s, [&](int) {
            sample(pressure, std::nullopt);
            prove(pressure);
        });
    }
    run_clean(14, 1s);
    ASSERT_EQ(seat.marks(pressure).size(), 2);
    EXPECT_EQ(seat.state(pressure), FlowState::degraded);
    run_clean(3, 1s);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(Status, TheCalmThatEndsTheWaitGrowsWithTheTimeBetweenTheMarks) {
    admit(seat, pressure);
    for (const auto& [seconds_apart, seconds_of_calm] : {std::pair{6, 10}, {12, 18}, {22, 30}}) {
        SCOPED_TRACE(seconds_apart);
        run_clean(60, 1s);
        const std::size_t earlier = seat.marks(pressure).size();
        for (int outage = 0; outage < 2; ++outage) {
            run_clean(seconds_apart - 2, 1s);
            repeat(2, 1s, [&](int) { sample(pressure, std::nullopt); });
        }
        ASSERT_EQ(seat.marks(pressure).size(), earlier + 2);
        run_clean(seconds_of_calm - 1, 1s);
        EXPECT_EQ(seat.state(pressure), FlowState::degraded);
        run_clean(3, 1s);
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    }
}

TEST_F(Status, AFlowThatKeepsFallingSilentIsNotMarkedThreeTimesInAMinute) {
    admit(seat, pressure);
    repeat(600, 1s, [&](int i) { sample(pressure, i % 25 == 24 ? std::nullopt : std::optional(10ms)); });
    const std::vector<FlowStatus> marks = seat.marks(pressure);
    ASSERT_GE(marks.size(), 3);
    for (std::size_t i = 2; i < marks.size(); ++i) EXPECT_GE(marks[i].since - marks[i - 2].since, 60s);
}

TEST_F(Status, ClosingDoesNotHideAnOutage) {
    admit(seat, pressure);
    run_clean(20, 50ms);
    run_for(1s);
    seat.controller.close(pressure);
    run_for(1ms);
    expect_one_mark(Cause::missing, now);
    EXPECT_EQ(seat.state(pressure), FlowState::closed);
}

TEST_F(Status, ABudgetOutlivesItsController) {
    admit(seat, pressure);
    repeat(1000, 50ms, [&](int i) { sample(pressure, i % 40 == 20 ? std::nullopt : std::optional(10ms)); });
    ASSERT_EQ(seat.controller.status(pressure).budget_left, 75);
    seat.running = false;
    Seat& successor = add({pressure});
    run_for(1s);
    // It also answers for 2 s of the alarm that its predecessor may have promised and not seen.
    EXPECT_EQ(successor.controller.status(pressure).budget_left, 75 - 41);
}

TEST_F(Status, AControllerThatHasNoRecordCannotWipeOutAnothers) {
    admit(seat, pressure);
    repeat(1000, 50ms, [&](int i) { sample(pressure, i % 40 == 20 ? std::nullopt : std::optional(10ms)); });
    seat.running = false;
    Seat& successor = add({pressure});
    run_clean(20, 50ms);
    const int left = successor.controller.status(pressure).budget_left;
    ASSERT_LT(left, 42);
    checkpoints.clear();
    Seat& ignorant = add({pressure});
    run_clean(200, 50ms);
    EXPECT_LE(ignorant.controller.status(pressure).budget_left, left) << "the successor has saved the record again";
    EXPECT_EQ(successor.controller.status(pressure).budget_left, left);
}

TEST_F(Status, ASuccessorDoesNotAnswerForAPromiseThatWasSettled) {
    admit(seat, pressure);
    run_clean(100, 50ms);
    prove(pressure, PathReport{.verdict = Verdict::over_rate});
    run_for(200ms);
    run_clean(10, 50ms);
    ASSERT_EQ(seat.state(pressure), FlowState::degraded);
    seat.running = false;
    Seat& successor = add({pressure});
    run_for(1s);
    EXPECT_EQ(successor.controller.status(pressure).budget_left, 100);
}

TEST_F(Status, AForcedFlowIsNeverMarked) {
    Seat& forced = add({pressure}, {.forced = {pressure}});
    run_clean(6, 10s);
    EXPECT_EQ(forced.state(pressure), FlowState::admitted);
}

TEST_F(Status, TheBoundCoversQAndFollowsTheLoad) {
    Random random(1);
    for (const Duration longest : {20ms, 100ms, 40ms}) {
        int covered = 0;
        repeat(3000, 50ms, [&](int) {
            const Duration delay = random.between(longest / 2, longest);
            covered += delay <= seat.controller.status(pressure).bound.value_or(0us) ? 1 : 0;
            sample(pressure, delay);
        });
        EXPECT_GE(covered, 0.95 * 3000);
        EXPECT_LE(seat.controller.status(pressure).bound.value(), scaled(longest, 1.2));
    }
}

TEST_F(Status, TheBoundOfASlowFlowCoversQWhileItsDelaysKeepGrowing) {
    admit(seat, pressure);
    run_clean(60, 1s);
    int covered = 0;
    repeat(100, 1s, [&](int i) {
        const Duration delay = 10ms * (1 + i / 10);
        covered += delay <= seat.controller.status(pressure).bound.value() ? 1 : 0;
        sample(pressure, delay);
    });
    EXPECT_GE(covered, 95);
}

TEST_F(Status, AFlowThatHasComeThroughBadMomentsIsNotMarkedForAnother) {
    admit(seat, pressure);
    repeat(6000, 50ms, [&](int i) {
        const int bad_moment = i % 500 - 400;
        const bool lost = bad_moment >= 0 && bad_moment < (i < 500 ? 12 : 21) && bad_moment % 3 == 0;
        sample(pressure, lost ? std::nullopt : std::optional(90ms));
    });
    EXPECT_TRUE(seat.marks(pressure).empty());
}

TEST_F(Status, ChebyshevsBoundIsOfTheMeasuredDelays) {
    repeat(1000, 50ms, [&](int i) { sample(pressure, i % 2 == 0 ? 20ms : 40ms); });
    EXPECT_NEAR(to_ms(seat.controller.status(pressure).chebyshev_bound.value()), 30 + 10 * std::sqrt(19), 4);
}

TEST_F(Status, AChangeThatCannotBeAdmittedLeavesTheOldPromiseStanding) {
    admit(seat, pressure);
    run_clean(20, 1s);
    for (const Duration deadline : {5ms, 50ms}) {
        Directory changed = directory;
        ++changed.version;
        changed.flows[0].spec.deadline = deadline;
        seat.controller.propose(changed);
        run_clean(2, 1s);
        EXPECT_EQ(seat.controller.directory().version, changed.version);
        EXPECT_EQ(directory.flows[0].spec.deadline, deadline == 5ms ? 120ms : 50ms);
        EXPECT_EQ(seat.controller.status(pressure).deadline, directory.flows[0].spec.deadline);
        EXPECT_EQ(seat.controller.status(pressure).change_waiting.empty(), deadline == 50ms);
    }
    EXPECT_TRUE(seat.marks(pressure).empty());
}

TEST_F(Status, ASensorsPairIsNotTightenedByAControllerThatSeesNoneOfItsDelays) {
    admit(seat, pressure);
    Seat& tool = add({});
    run_clean(3, 1s);
    Directory changed = directory;
    ++changed.version;
    changed.flows[0].spec.deadline = 2ms;
    tool.controller.propose(changed);
    run_clean(3, 1s);
    EXPECT_EQ(directory.version, changed.version);
    EXPECT_EQ(directory.flows[0].spec.deadline, 120ms);
    EXPECT_FALSE(tool.controller.status(pressure).change_waiting.empty());
}

TEST_F(Status, AProposalToRemoveAFlowIsNotDroppedWithoutAWord) {
    admit(seat, pressure);
    Directory without = directory;
    ++without.version;
    Directory other = without;
    std::erase_if(without.flows, [](const FlowEntry& flow) { return flow.spec.id == pressure; });
    other.flows[number(level)].spec.deadline = 2s;
    seat.controller.propose(without);
    tell(wire::DirectoryUpdate{directory = other});
    run_clean(1, 1s);
    EXPECT_NE(seat.controller.status(pressure).change_waiting.find("came first"), std::string::npos);
}

TEST_F(Status, AFlowThatIsTakenOffTheListCloses) {
    admit(seat, pressure);
    Directory changed = directory;
    ++changed.version;
    changed.flows.erase(changed.flows.begin());
    tell(wire::DirectoryUpdate{changed});
    run_for(5s);
    EXPECT_EQ(seat.statuses.back().state, FlowState::closed);
}

}  // namespace
}  // namespace punctual::controller_test
