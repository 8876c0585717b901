#include <gmock/gmock.h>

#include "controller/sensor_bench.hpp"

// Misses that a controller can't see for itself: none may go uncounted, and no estimate may outlast the truth.
namespace punctual::controller_test {
namespace {

bool promised_at(const Seat& seat, FlowId flow, Instant sent) {
    bool admitted = false;
    for (const FlowStatus& status : seat.statuses) {
        if (status.flow == flow && status.since <= sent) admitted = status.state == FlowState::admitted;
    }
    return admitted;
}

int budget_left(const Seat& seat, FlowId flow) { return seat.controller.status(flow).budget_left; }

struct SensorEstimates : testing::Test, SensorBench {
    Seat& seat = add({pressure});

    void SetUp() override {
        report();
        admit(seat, pressure);
    }
    void run_clean(int count, Duration period) {
        repeat(count, period, [&](int) { sample(pressure); });
    }
    void restart_sensor() {
        run_for(3s);
        SensorBench::restart_sensor();
    }
};

TEST_F(SensorEstimates, ReadingsThatAreLostWhileHardwareIsReplacedAreCounted) {
    std::vector<Instant> lost;
    for (int replacement = 0; replacement < 7; ++replacement) {
        run_clean(170, 50ms);
        ++directory.version;
        ++directory.devices[number(pressure_device)].hardware;
        tell(wire::DirectoryUpdate{directory});
        next_serial[pressure] = 0;
        repeat(30, 50ms, [&](int) {
            lost.push_back(now);
            sample(pressure, std::nullopt);
        });
    }
    run_clean(100, 50ms);
    const auto missed = std::ranges::count_if(lost, [&](Instant sent) { return promised_at(seat, pressure, sent); });
    EXPECT_LE(budget_left(seat, pressure), 100 - missed);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(SensorEstimates, ARestartIsChargedAtTheFastestRateUntilTheDeviceSaysThatItWasNotBursting) {
    restart_sensor();
    run_clean(2, 1s);
    EXPECT_LE(budget_left(seat, pressure), 62);
    report();
    run_clean(1, 1s);
    EXPECT_THAT(budget_left(seat, pressure), testing::AllOf(testing::Ge(96), testing::Le(98)));
}

TEST_F(SensorEstimates, ALongOutageIsChargedAtTheFastestRateUntilTheDeviceSaysThatItKeptItsPeriod) {
    repeat(40, 1s, [&](int) { sample(pressure, std::nullopt); });
    run_clean(2, 1s);
    EXPECT_LE(budget_left(seat, pressure), 62);
    report();
    run_for(1ms);
    EXPECT_THAT(budget_left(seat, pressure), testing::AllOf(testing::Ge(96), testing::Le(98)));
}

TEST_F(SensorEstimates, TheDevicesWordCountsThoughItComesBeforeTheGapIsSettled) {
    restart_sensor();
    report();
    run_clean(3, 1s);
    EXPECT_GE(budget_left(seat, pressure), 96);
}

TEST_F(SensorEstimates, ARestartLongAfterAMarkCostsNothing) {
    repeat(20, 1s, [&](int) { prove(pressure, PathReport{.verdict = Verdict::over_rate}); });
    restart_sensor();
    report();
    run_clean(3, 1s);
    EXPECT_EQ(budget_left(seat, pressure), 100);
}

TEST_F(SensorEstimates, ABurstThatEndedUnheardStaysCharged) {
    repeat(30, 50ms, [&](int) { sample(pressure, std::nullopt); });
    restart_sensor();
    report();
    run_clean(3, 1s);
    EXPECT_LE(budget_left(seat, pressure), 70);
}

TEST_F(SensorEstimates, TheWordOfOneLifeDoesNotCoverTheEndOfThatLife) {
    restart_sensor();
    report();
    run_clean(5, 1s);
    repeat(30, 50ms, [&](int) { sample(pressure, std::nullopt); });
    restart_sensor();
    run_clean(3, 1s);
    EXPECT_LE(budget_left(seat, pressure), 70);
}

TEST_F(SensorEstimates, AFrozenControllersPromiseEndsWithItsLease) {
    run_clean(100, 50ms);
    seat.running = false;
    const Instant frozen = now;
    run_clean(80, 50ms);
    seat.running = true;
    run_clean(60, 50ms);
    ASSERT_EQ(seat.marks(pressure).size(), 1);
    EXPECT_LE(seat.marks(pressure)[0].since, frozen + 2s);
    EXPECT_NEAR(budget_left(seat, pressure), 60, 2);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
}

TEST_F(SensorEstimates, ReadingsThatAllComeJustTooLateMarkTheFlowWithinTwoSeconds) {
    directory.flows[0].spec.period = 250ms;
    Seat& other = add({pressure});
    run_clean(400, 250ms);
    const Instant slow = now;
    repeat(12, 250ms, [&](int) {
        after(150ms, [this, serial = next_serial[pressure]++, sent = now] { arrive(pressure, serial, sent); });
    });
    ASSERT_FALSE(other.marks(pressure).empty());
    EXPECT_LE(other.marks(pressure)[0].since, slow + 2s);
}

TEST_F(SensorEstimates, AReadingWaitsBehindAGapForASecondUnlessReadingsHaveBeenSlower) {
    directory.flows[0].spec.deadline = 5s;
    Seat& patient = add({pressure});
    const auto longest_wait = [&](std::optional<Duration> odd_one) {
        patient.readings.clear();
        repeat(100, 50ms, [&](int i) { sample(pressure, i == 10 ? odd_one : std::optional(10ms)); });
        Duration longest{};
        for (const Reading& reading : patient.readings)
            longest = std::max(longest, reading.handed_over - reading.sent_after);
        return longest;
    };
    EXPECT_LE(longest_wait(std::nullopt), 1s);
    EXPECT_LE(longest_wait(4s), 1s);
    longest_wait(2s);
    EXPECT_EQ(patient.readings.size(), 100);
}

// As the last release wrote it: controller 7 had misses 5, 9 and 300 messages ago, and up to 4 more unsaved, and had
// promised 200 messages of which 3 missed.
const std::vector<std::uint8_t> format_3{3, 7, 3, 0xac, 0x02, 9, 5, 4, 0, 0xc8, 0x01, 3};

TEST(OldCheckpoints, OfFormat3StillOpen) {
    Bench bench;
    bench.checkpoints[pressure] = {pressure, 500, format_3};
    bench.checkpoints[valve] = {valve, Serial{1} << 44, format_3};
    const Seat& seat = bench.add({pressure, valve});
    bench.run_for(2s);
    EXPECT_EQ(budget_left(seat, pressure), 100 - 7);
    EXPECT_EQ(budget_left(seat, valve), 20 - 7);
}

// As 0.2.0 encodes them. For the sensor, controller 7 had 5 misses, of which 3 were a copy of what controller 6 had
// counted and left open. It had left 3 open itself, or 41 in an alarm, from the serial 500. For the valve, it had 3
// misses and up to 4 more, and controller 8 had 2 and up to 6 more. The level's past had been lost.
TEST(OldCheckpoints, OfFormat5StillOpen) {
    SensorBench bench;
    bench.checkpoints[pressure] = {
        pressure, 500, {5,   7, 3, 5, 172, 2,   20, 20, 9,  5,   3, 1, 0, 244, 3,   0, 244, 3, 4, 41, 2, 1, 6, 2,  1,
                        152, 2, 2, 2, 20,  244, 3,  1,  20, 214, 3, 2, 2, 1,   200, 1, 3,   0, 0, 0,  0, 1, 2, 50, 2}};
    bench.checkpoints[valve] = {
        valve, Serial{1} << 44, {5, 7,   3,   3,   172, 2,   9,   5, 4,   2, 0, 0, 0, 0,  255, 255,
                                 3, 0,   255, 255, 3,   1,   8,   1, 2,   1, 0, 6, 2, 10, 0,   0,
                                 0, 255, 255, 3,   0,   255, 255, 3, 200, 1, 3, 0, 0, 0,  0,   0}};
    bench.checkpoints[level] = {
        level, 1, {5, 7, 1, 0, 0, 0, 0, 0, 0, 0, 255, 255, 3, 0, 255, 255, 3, 0, 0, 0, 0, 0, 1, 220, 11, 0}};
    const Seat& seat = bench.add({pressure, valve, level});
    bench.run_for(3s);
    EXPECT_EQ(budget_left(seat, pressure), 100 - 5 - 41);
    EXPECT_EQ(budget_left(seat, valve), 20 - 3 - 4 - 2 - 6);
    EXPECT_EQ(budget_left(seat, level), 0);
    bench.next_serial[pressure] = 500;
    bench.prove(pressure);
    bench.run_for(1s);
    EXPECT_EQ(budget_left(seat, pressure), 100 - 5);
}

// As 0.3.0 encodes them, with the same misses as in format 3. The sensor's has its transmitter and its present life.
TEST(OldCheckpoints, OfFormat6StillOpen) {
    Bench bench;
    bench.checkpoints[pressure] = {
        pressure, 500, {6,   7, 3, 3, 172, 2, 9, 5, 4, 2, 0, 244, 3,   0, 0, 0, 0,   0,   0,  0,
                        200, 1, 3, 0, 0,   0, 0, 0, 1, 0, 0, 1,   144, 3, 0, 1, 128, 137, 122}};
    bench.checkpoints[valve] = {valve, Serial{1} << 44, {6, 7, 3, 3, 172, 2, 9, 5, 4, 2, 0, 0, 0, 0, 0,
                                                         0, 0, 0, 0, 200, 1, 3, 0, 0, 0, 0, 0, 0, 0, 0}};
    const Seat& seat = bench.add({pressure, valve});
    bench.run_for(2s);
    EXPECT_EQ(budget_left(seat, pressure), 100 - 7);
    EXPECT_EQ(budget_left(seat, valve), 20 - 7);
}

struct ValveEstimates : testing::Test, Bench {
    Seat& first = add({valve}, {.name = "A"});
    Seat& second = add({valve}, {.name = "B", .role = ControllerRole::standby});

    void SetUp() override { both_command(1200); }
    void both_command(int count) {
        repeat(count, 100ms, [&](int) {
            for (Seat* seat : {&first, &second}) {
                if (seat->running && seat->controller.status(valve).in_charge) command(*seat);
            }
        });
    }
    Seat& in_charge() { return first.controller.status(valve).in_charge ? first : second; }
    [[nodiscard]] int promised_misses() const {
        int misses = 0;
        for (const Seat* seat : {&first, &second}) {
            for (const CommandResult& result : seat->results)
                misses += result.outcome != CommandOutcome::confirmed && promised_at(*seat, valve, result.issued);
        }
        return misses;
    }
    void heal() {
        for (Seat* seat : {&first, &second}) seat->unheard_by = seat->deaf_to = {};
        gateways[0].loses_commands = false;
        both_command(50);
    }
};

TEST_F(ValveEstimates, ASplitIsChargedForAllThatTheMinorityMissedUntilHealingTellsTheTruth) {
    first.unheard_by = first.deaf_to = {LinkId{1}, LinkId{2}};
    second.unheard_by = second.deaf_to = {LinkId{0}};
    gateways[0].loses_commands = true;
    valve_alive = false;
    both_command(30);
    valve_alive = true;
    both_command(30);
    ASSERT_TRUE(second.controller.status(valve).in_charge);
    ASSERT_GT(promised_misses(), 2) << "more than a stop would be charged";
    EXPECT_LE(budget_left(second, valve), 20 - promised_misses());
    heal();
    EXPECT_NEAR(budget_left(in_charge(), valve), 20 - promised_misses(), 1);
    EXPECT_LE(budget_left(in_charge(), valve), 20 - promised_misses());
}

TEST_F(ValveEstimates, AControllerThatIsCutOffDuringATrialPromisesNothingMore) {
    valve_alive = false;
    both_command(15);
    valve_alive = true;
    both_command(10);
    ASSERT_EQ(first.state(valve), FlowState::degraded);
    const int before = budget_left(first, valve);
    first.unheard_by = first.deaf_to = {LinkId{1}, LinkId{2}};
    second.unheard_by = second.deaf_to = {LinkId{0}};
    both_command(40);
    ASSERT_TRUE(second.controller.status(valve).in_charge);
    EXPECT_EQ(first.marks(valve).size(), 1);
    EXPECT_EQ(first.state(valve), FlowState::degraded);
    EXPECT_EQ(budget_left(second, valve), 20 - promised_misses());
    EXPECT_LE(budget_left(second, valve), before);
}

TEST_F(ValveEstimates, AControllerThatHearsButIsNotHeardRisksNoMoreThanItsSuccessorCharges) {
    first.unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    both_command(60);
    ASSERT_TRUE(second.controller.status(valve).in_charge);
    EXPECT_LE(budget_left(second, valve), 20 - promised_misses());
    heal();
    EXPECT_EQ(budget_left(second, valve), 20 - promised_misses());
}

TEST_F(ValveEstimates, TakeoversFromAControllerThatRunsCostOnlyWhatMissed) {
    for (Seat* next : {&second, &first, &second, &first, &second}) {
        next->controller.take_over(valve);
        both_command(50);
        EXPECT_EQ(next->state(valve), FlowState::admitted);
        EXPECT_EQ(budget_left(*next, valve), 20 - promised_misses());
    }
}

TEST_F(ValveEstimates, APausedControllerSettlesItsAccountWhenItWakes) {
    for (Seat* paused : {&first, &second, &first, &second}) {
        paused->running = false;
        both_command(40);
        paused->running = true;
        both_command(40);
    }
    EXPECT_EQ(in_charge().state(valve), FlowState::admitted);
    EXPECT_EQ(budget_left(in_charge(), valve), 20 - promised_misses());
}

}  // namespace
}  // namespace punctual::controller_test
