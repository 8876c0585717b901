#include <gmock/gmock.h>

#include "controller/sensor_bench.hpp"
#include "punctual/core/random.hpp"
#include "support/known_issue.hpp"

// A miss that was only assumed is given back once evidence shows that it did not happen, and a real one never is.
namespace punctual::controller_test {
namespace {

using testing::HasSubstr;
using testing::Not;

/// A sensor with heartbeats and reports, the controllers that follow each other, and what really missed.
struct Plant : SensorBench {
    static constexpr Duration tick = 10ms;

    Plant(Duration period, Duration min_period, double q) {
        spec.period = pace = period;
        spec.min_period = min_period;
        spec.deadline = 1s;
        spec.q = q;
        start_controller();
    }

    void run(Duration time) {
        for (const Instant end = now + time; now < end; run_for(tick)) {
            if (!powered) continue;
            if (now >= next_reading) send();
            if (!heard || now < next_proof) continue;
            now >= next_report ? report() : prove(pressure);
            next_proof = now + 300ms;
            if (now >= next_report) next_report = now + report_gap;
        }
    }
    void send() {
        next_reading = now + pace;
        if (!heard && seat != nullptr && seat->state(pressure) == FlowState::admitted) ++missed;
        if (heard)
            gateways[0].rows.push_back(
                {pressure, RowKind::arrival, next_serial[pressure], UtcTime{now.time_since_epoch()}});
        sample(pressure, heard ? std::optional<Duration>(1ms) : std::nullopt);
    }
    /// Runs until the next reading is due in this time.
    void run_until_due_in(Duration time) {
        run(next_reading - now + tick);
        run(next_reading - now - time);
    }
    void start_controller() { seat = &add({pressure}, {.instance = ++controllers}); }
    void exit_controller() {
        seat->controller.advance(now);
        seat->controller.wind_up(now + 1s);
        Seat& leaving = *std::exchange(seat, nullptr);
        for (int i = 0; i < 100 && !leaving.controller.history_kept(); ++i) run(tick);
        leaving.running = false;
    }
    void kill_controller(bool seen) {
        std::exchange(seat, nullptr)->running = false;
        if (!seen) return;
        for (FakeGateway& gateway : gateways) gateway.saw_stop.push_back(controllers);
    }
    void power_up(Duration first_reading_in) {
        powered = true;
        restart_sensor();
        next_reading = now + first_reading_in;
        next_report = now;
    }
    [[nodiscard]] FlowStatus status() const { return seat->controller.status(pressure); }
    [[nodiscard]] int charged() const { return status().budget - status().budget_left; }

    FlowSpec& spec = directory.flows[number(pressure)].spec;
    Seat* seat = nullptr;
    std::uint64_t controllers = 0;
    Duration pace;
    Duration report_gap = 10s;
    bool heard = true;
    bool powered = true;
    Instant next_reading = now;
    Instant next_proof = now;
    Instant next_report = now;
    int missed = 0;  ///< Of the promised readings.
};

/// Two misses are its whole budget, and it needs both to be admitted.
struct GasDetector : testing::Test, Plant {
    GasDetector() : Plant(8s, 1s, 0.999) {}
    void SetUp() override { expect_whole_budget(); }

    void expect_whole_budget() {
        run(25s);
        ASSERT_EQ(missed, 0);
        EXPECT_EQ(charged(), 0);
        EXPECT_EQ(status().state, FlowState::admitted) << status().reason;
    }
    void outage(Duration time) {
        heard = false;
        run(time);
        heard = true;
    }
};

TEST(AssumedMisses, AreNotAgedByReadingsFromBeforeTheirControllerDied) {
    Plant plant(50ms, 50ms, 0.95);
    // For more than a window, nothing happens that calls for a checkpoint.
    plant.run(130s);
    ASSERT_EQ(plant.status().state, FlowState::admitted);
    plant.heard = false;
    plant.run(300ms);
    plant.kill_controller(false);
    plant.start_controller();
    // The successor finds that controller gone before it hears the sensor.
    plant.run(4s);
    plant.heard = true;
    plant.run(20s);
    ASSERT_GE(plant.missed, 6);
    EXPECT_GE(plant.charged(), plant.missed);
    plant.run(85s);
    EXPECT_EQ(plant.charged(), 0);
}

/// Kills the controller once the sensor has been unheard for so long, and starts another at once.
void crash(Plant& plant, Duration unheard) {
    ASSERT_EQ(plant.status().state, FlowState::admitted);
    plant.heard = false;
    plant.run(unheard);
    plant.kill_controller(true);
    plant.heard = true;
    plant.start_controller();
    plant.run(50s);
}

TEST(AssumedMisses, KnownIssueAPowerCutOfItsControllerKeepsASoundSensorOut) {
    Plant plant(100ms, 100ms, 0.99);
    plant.run(20s);
    ASSERT_EQ(plant.status().state, FlowState::admitted);
    plant.kill_controller(false);
    plant.start_controller();
    plant.run(50s);
    ASSERT_EQ(plant.missed, 0);
    expect_known_issue(plant.status().state, {.right = FlowState::admitted, .at_worst = FlowState::refused});
}

/// By period in milliseconds, and q. A whole lease's misses would leave none of these its reserve.
struct SmallBudget : testing::TestWithParam<std::pair<int, double>> {
    Duration period = GetParam().first * 1ms;
    double q = GetParam().second;
};
INSTANTIATE_TEST_SUITE_P(Sensors, SmallBudget,
                         testing::Values(std::pair(50, 0.99), std::pair(100, 0.99), std::pair(500, 0.997),
                                         std::pair(1000, 0.997), std::pair(1000, 0.998)));

TEST_P(SmallBudget, OutlastsACrashOfItsController) {
    for (Duration phase = 0ms; phase < 1s; phase += 170ms) {
        Plant plant(period, period, q);
        plant.run(20s + phase);
        crash(plant, 0s);
        EXPECT_EQ(plant.status().state, FlowState::admitted) << plant.status().reason;
        EXPECT_THAT(plant.seat->marks(pressure), testing::IsEmpty());
    }
}

TEST_P(SmallBudget, DoesSoAfterAPauseInItsReadings) {
    Plant plant(period, period, q);
    plant.run(20s);
    plant.next_reading += 450ms;
    plant.next_proof = plant.next_reading;
    plant.run(10s);
    crash(plant, 0s);
    EXPECT_EQ(plant.status().state, FlowState::admitted) << plant.status().reason;
}

TEST_P(SmallBudget, StillKeepsItsWindowInAnOutageAfterTheCrash) {
    Plant plant(period, period, q);
    plant.run(20s);
    crash(plant, 250ms);
    plant.heard = false;
    plant.run(5s);
    EXPECT_LE(plant.missed, plant.status().budget);
}

/// By period in milliseconds, and q.
struct CrashInASilence : testing::TestWithParam<std::pair<int, double>> {
    Duration period = GetParam().first * 1ms;
    double q = GetParam().second;
};
INSTANTIATE_TEST_SUITE_P(Sensors, CrashInASilence,
                         testing::Values(std::pair(100, 0.99), std::pair(400, 0.95), std::pair(400, 0.99),
                                         std::pair(400, 0.995), std::pair(510, 0.9), std::pair(510, 0.996),
                                         std::pair(700, 0.997), std::pair(1000, 0.95), std::pair(1000, 0.997),
                                         std::pair(1000, 0.998)));

TEST_P(CrashInASilence, HidesNoMiss) {
    for (Duration unheard = 0ms; unheard < 2200ms; unheard += 70ms) {
        Plant plant(period, period, q);
        plant.run(10s + 3 * unheard);
        crash(plant, unheard);
        EXPECT_GE(plant.charged(), plant.missed) << to_ms(unheard);
    }
}

TEST(AssumedMisses, CoverASilenceThatBeginsJustBeforeACalmSensorsReading) {
    for (Duration calm = 12s; calm < 30s; calm += 1s) {
        Plant plant(1s, 50ms, 0.95);
        plant.run(calm);
        plant.run_until_due_in(20ms);
        plant.prove(pressure);
        crash(plant, 1050ms);
        EXPECT_GE(plant.charged(), plant.missed) << to_ms(calm);
    }
}

TEST_F(GasDetector, LosesNothingByAControllerThatExitsBeforeItHasHeardIt) {
    run_until_due_in(7900ms);
    exit_controller();
    heard = false;
    start_controller();
    run(2s);
    exit_controller();
    heard = true;
    start_controller();
    expect_whole_budget();
}

TEST_F(GasDetector, LosesNothingByOrderlyRestartsOfItsController) {
    for (const Duration downtime : {0s, 3s, 20s, 300s}) {
        for (const Duration due_in : {7900ms, 4000ms, 100ms}) {
            run_until_due_in(due_in);
            exit_controller();
            run(downtime);
            start_controller();
            expect_whole_budget();
        }
    }
}

TEST_F(GasDetector, NorIfOnlyTheDisksShowWhenItSentItsNextReading) {
    run_until_due_in(4s);
    exit_controller();
    // More changes of pace than a report can hold.
    for (int alarm = 0; alarm < 8; ++alarm) {
        pace = alarm % 2 == 0 ? 1s : 8s;
        run(20s);
    }
    start_controller();
    expect_whole_budget();
}

TEST_F(GasDetector, NorIfItRestartsWhileNoControllerRuns) {
    run_until_due_in(6s);
    exit_controller();
    run(1s);
    powered = false;
    run(5s);
    power_up(0s);
    outage(3s);
    run(20s);
    start_controller();
    expect_whole_budget();
}

/// A reading is on its way as the controller exits, and is dated just after the gateways' clocks have stepped forward.
struct SteppedClocks : GasDetector {
    void miss_a_reading() {
        run_until_due_in(0ms);
        const wire::DateStep step{UtcTime{now.time_since_epoch()}, 3s};
        gateways[0].rows.push_back({pressure, RowKind::arrival, next_serial[pressure], step.from + step.by});
        heard = false;
        run(tick);
        ASSERT_EQ(missed, 1);
        exit_controller();
        date_step = step;
        heard = true;
    }
    int charged_by_successor() {
        start_controller();
        run(60s);
        return charged();
    }
};

TEST_F(SteppedClocks, GiveNoRealMissBack) {
    miss_a_reading();
    EXPECT_EQ(charged_by_successor(), 1);
}

/// A controller of 0.2.0 exits, and leaves checkpoints without a date.
struct Upgrade : GasDetector {
    /// As 0.2.0 leaves it at a planned exit: no misses, and one reading open, or two in an alarm.
    void leave_format_5(FlowId flow, Serial serial, std::uint8_t if_calm = 1) {
        const auto next = static_cast<std::uint8_t>(serial);
        checkpoints[flow].flow = flow;
        checkpoints[flow].state = {5, 7, 3, 0, 1, 1, 0, next, 0, next, if_calm, 2, 0, 0, next, 0, 0, 0, 0, 0, 0};
    }
    /// It also had a flow that sends every 250 ms, whose next reading is sent this long after the exit.
    void exit_beside_a_fast_flow(Duration its_next_in, std::uint8_t if_calm = 1) {
        gateways[0].rows.push_back({level, RowKind::arrival, 9, UtcTime{now.time_since_epoch()} + its_next_in});
        const Serial unsettled = next_serial[pressure] - static_cast<Serial>(missed);
        exit_controller();
        FlowSpec& fast = directory.flows[number(level)].spec;
        fast.period = fast.min_period = 250ms;
        leave_format_5(pressure, unsettled, if_calm);
        leave_format_5(level, 9, if_calm);
    }
    /// The plant runs on for a period, and is then stopped and upgraded.
    int charged_afterwards() {
        heard = true;
        run(spec.period);
        powered = false;
        run(30s);
        power_up(1s);
        start_controller();
        run(60s);
        return charged();
    }
};

TEST_F(Upgrade, CostsNothingIfAFasterFlowDatesTheExit) {
    run_until_due_in(600ms);
    exit_beside_a_fast_flow(240ms);
    EXPECT_EQ(charged_afterwards(), 0);
    EXPECT_EQ(status().state, FlowState::admitted);
}

TEST_F(Upgrade, CostsAReadingThatWasOnItsWayAtTheExit) {
    run_until_due_in(0ms);
    gateways[0].rows.push_back({pressure, RowKind::arrival, next_serial[pressure], UtcTime{now.time_since_epoch()}});
    heard = false;
    run(tick);
    ASSERT_EQ(missed, 1);
    exit_beside_a_fast_flow(-230ms);
    EXPECT_GE(charged_afterwards(), 1);
}

// It may have died at any time after its last checkpoints.
TEST_F(Upgrade, DatesNoControllerThatWasKilled) {
    run_until_due_in(4s);
    exit_beside_a_fast_flow(100ms, 2);
    EXPECT_GE(charged_afterwards(), 1);
}

// The checkpoint and the disks are the same as if the next reading had been on its way.
TEST_F(Upgrade, LimitCostsAnAssumedMissIfNoFlowIsFaster) {
    run_until_due_in(4s);
    exit_controller();
    leave_format_5(pressure, next_serial[pressure]);
    const int charge = charged_afterwards();
    ASSERT_LE(charge, 2) << "the checkpoint allows for two readings, in an alarm";
    ASSERT_TRUE(charge == 0 || status().reason.find("only assumed") != std::string::npos) << status().reason;
    expect_known_issue(charge, {.right = testing::Eq(0), .at_worst = testing::AnyOf(1, 2)});
}

TEST_F(GasDetector, NorByDeathsOfItsControllerBetweenReadings) {
    for (const auto& [seen, due_in] : {std::pair(true, 7500ms), {true, 900ms}, {false, 7500ms}, {false, 2500ms}}) {
        run_until_due_in(due_in);
        kill_controller(seen);
        run(30s);
        start_controller();
        expect_whole_budget();
    }
}

TEST_F(GasDetector, IsChargedAReadingThatADeadControllerMayHavePromised) {
    run_until_due_in(1s);
    kill_controller(false);
    run(30s);
    start_controller();
    run(60s);
    EXPECT_EQ(charged(), 1);
    EXPECT_EQ(status().cause, Cause::budget_spent);
    EXPECT_THAT(status().reason, HasSubstr("1 of its 2 allowed misses is only assumed"));
    EXPECT_THAT(status().reason, Not(HasSubstr("check")));
    EXPECT_EQ(status().blame, std::nullopt);
}

TEST_F(GasDetector, LosesNothingByAnOutageThatBeginsBetweenReadings) {
    run_until_due_in(1500ms);
    outage(600s);
    expect_whole_budget();
}

TEST_F(GasDetector, NorIfAnAlarmComesAndGoesInThatOutage) {
    run_until_due_in(5s);
    outage(100s);
    pace = 1s;
    outage(30s);
    pace = 8s;
    outage(100s);
    expect_whole_budget();
}

TEST_F(GasDetector, NorIfItsControllerRestartsBeforeTheReportThatShowsIt) {
    run_until_due_in(5s);
    next_report = now + 130s;
    outage(100s);
    run(15s);
    ASSERT_GT(charged(), 0);
    EXPECT_THAT(status().reason, HasSubstr("only assumed"));
    exit_controller();
    start_controller();
    expect_whole_budget();
}

TEST_F(GasDetector, NorIfAPauseHadPutOffTheReadingThatWasDueAsTheOutageBegan) {
    run_until_due_in(100ms);
    next_reading += 3s;
    outage(100s);
    expect_whole_budget();
}

TEST_F(GasDetector, PaysForAReadingThatWasLostBeforeItsMark) {
    run_until_due_in(100ms);
    outage(600s);
    run(60s);
    ASSERT_EQ(missed, 1);
    EXPECT_EQ(charged(), 1);
    EXPECT_THAT(status().reason, Not(HasSubstr("assumed")));
    EXPECT_THAT(seat->statuses.back().reason, Not(HasSubstr("assumed")));
}

TEST_F(GasDetector, LosesNothingByItsOwnRestartsThoughItsFirstReadingsAreLost) {
    for (int restarts = 0; restarts < 3; ++restarts) {
        run_until_due_in(5s);
        powered = false;
        run(10s);
        power_up(0s);
        outage(10s);
        expect_whole_budget();
    }
}

TEST(AssumedMisses, AreNoneIfASensorWithoutAlarmsIsReplacedOrRestartedBetweenReadings) {
    for (const bool replaced : {true, false}) {
        Plant plant(8s, 8s, 0.999);
        plant.run(25s);
        plant.run_until_due_in(4s);
        ASSERT_EQ(plant.status().state, FlowState::admitted);
        plant.powered = false;
        if (replaced) {
            ++plant.directory.version;
            ++plant.directory.devices[number(pressure_device)].hardware;
            plant.tell(wire::DirectoryUpdate{plant.directory});
        }
        plant.run(3s);
        plant.heard = false;
        plant.power_up(2s);
        plant.run(3s);
        plant.heard = true;
        plant.run(25s);
        ASSERT_EQ(plant.missed, 0);
        EXPECT_EQ(plant.charged(), 0) << replaced;
    }
}

TEST(AssumedMisses, AreGivenBackIfTheSensorWasFrozenAndLostItsReadingsOnlyAfterwards) {
    Plant plant(100ms, 100ms, 0.95);
    plant.run(25s);
    plant.run_until_due_in(50ms);
    plant.powered = false;
    plant.run(5s);
    plant.powered = true;
    plant.heard = false;
    plant.run(3s);
    plant.heard = true;
    plant.run(25s);
    ASSERT_EQ(plant.missed, 0);
    EXPECT_EQ(plant.charged(), 0);
}

TEST(AssumedMisses, AreGivenBackForASensorsFirstReadingThatIsLostAfterAMark) {
    Plant plant(20s, 20s, 0.999);
    plant.next_reading += 15s;
    plant.run(9s);
    ASSERT_EQ(plant.status().state, FlowState::admitted);
    plant.heard = false;
    plant.run(10s);
    plant.heard = true;
    plant.run(60s);
    ASSERT_EQ(plant.missed, 0);
    EXPECT_EQ(plant.charged(), 0);
}

TEST(AssumedMisses, StayForASensorsFirstReadingThatIsLostBeforeTheMark) {
    Plant plant(20s, 20s, 0.999);
    plant.next_reading += 9300ms;
    plant.run(9s);
    plant.heard = false;
    plant.run(10s);
    plant.heard = true;
    plant.run(60s);
    ASSERT_EQ(plant.missed, 1);
    EXPECT_EQ(plant.charged(), 1);
}

TEST(SmallBudget, IsNotTheStatedCauseIfEveryCommandIsLost) {
    Bench bench;
    bench.directory.flows[number(valve)].spec.q = 0.999;
    Seat& seat = bench.add({valve});
    bench.receipt_delay = [] { return std::nullopt; };
    bench.repeat(240, 250ms, [&](int) { bench.command(seat); });
    const FlowStatus status = seat.controller.status(valve);
    ASSERT_EQ(status.state, FlowState::refused);
    ASSERT_EQ(status.budget_left, 2);
    EXPECT_EQ(status.cause, Cause::missing);
    EXPECT_THAT(status.reason, Not(HasSubstr("lower q")));
}

TEST(AssumedMisses, AgeAcrossControllersThatNeverAdmitTheFlow) {
    Plant plant(50ms, 50ms, 0.99);
    plant.run(10s);
    plant.kill_controller(false);
    for (int life = 0; life < 4; ++life) {
        plant.run(3s);
        plant.start_controller();
        plant.run(27s);
        EXPECT_EQ(plant.status().state == FlowState::admitted, life == 3) << life;
        plant.exit_controller();
    }
}

TEST(AssumedMisses, OfAnOlderPeriodAreNotRefundedIfTheSensorRestartsWithTheListsPeriod) {
    Plant plant(1s, 50ms, 0.95);
    plant.own_period = 50ms;
    plant.run(20s);
    plant.run_until_due_in(10ms);
    plant.pace = 50ms;
    plant.heard = false;
    plant.run(3s);
    plant.own_period.reset();
    plant.pace = 1s;
    plant.power_up(0s);
    plant.heard = true;
    plant.run(20s);
    ASSERT_GT(plant.missed, 30);
    EXPECT_GE(plant.charged(), plant.missed);
}

TEST(AssumedMisses, AreNotRefundedForALifeWhosePeriodNoReportNamed) {
    Plant plant(1s, 50ms, 0.95);
    plant.run(20s);
    plant.run_until_due_in(900ms);
    plant.heard = false;
    plant.own_period = plant.pace = 50ms;
    plant.power_up(0s);
    plant.run(3s);
    plant.own_period.reset();
    plant.pace = 1s;
    plant.power_up(0s);
    plant.heard = true;
    plant.run(20s);
    ASSERT_GT(plant.missed, 30);
    EXPECT_GE(plant.charged(), plant.missed);
}

// No story is so long that a miss leaves the window.
TEST(AssumedMisses, NeverFallBelowTheRealOnes) {
    int real = 0;
    int charged = 0;
    for (std::uint64_t seed = 1; seed <= 120; ++seed) {
        Random random(seed);
        Plant plant(std::array{500ms, 1000ms, 3000ms, 8000ms}.at(seed % 4), 250ms, 0.9);
        plant.report_gap = random.between(2s, 20s);
        const auto some_time = [&] { return random.chance(0.6) ? random.between(0s, 2s) : random.between(2s, 15s); };
        plant.run(10s);
        for (int step = 0; step < 60; ++step) {
            switch (random.below(6)) {
                case 0:
                    plant.heard = !plant.heard;
                    break;
                case 1:
                    plant.pace = random.chance(0.6) ? plant.spec.period : random.between(250ms, plant.spec.period);
                    plant.next_reading = std::min(plant.next_reading, plant.now + plant.pace);
                    break;
                case 2:
                    plant.powered = false;
                    plant.run(250ms + some_time());
                    plant.power_up(random.chance(0.5) ? 0s : random.between(0s, plant.pace));
                    break;
                case 3:
                    random.chance(0.5) ? plant.exit_controller() : plant.kill_controller(false);
                    plant.run(some_time());
                    plant.start_controller();
                    break;
                default:
                    plant.heard = true;
            }
            plant.run(some_time());
            if (plant.status().state != FlowState::admitted || !plant.heard) continue;
            plant.run(2500ms);
            ASSERT_GE(plant.charged(), std::min(plant.missed, 200)) << "seed " << seed << ", step " << step;
        }
        real += plant.missed;
        charged += plant.charged();
    }
    EXPECT_GT(real, 300);
    RecordProperty("real", real);
    RecordProperty("charged", charged);
}

}  // namespace
}  // namespace punctual::controller_test
