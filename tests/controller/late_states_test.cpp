// Open bugs: states that are false, or come late.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "support/known_issue.hpp"

namespace punctual::controller_test {
namespace {

using testing::Eq;
using testing::Le;

struct LateStates : testing::Test, Bench {
    FlowSpec& spec_of(FlowId flow) { return directory.flows[number(flow)].spec; }
    /// Does the step again and again, and returns how long the flow kept its state, up to a minute.
    Duration time_to_change(const Seat& seat, FlowId flow, Duration step, const std::function<void(int)>& action) {
        const Instant began = now;
        const FlowState state = seat.state(flow);
        for (int i = 0; seat.state(flow) == state && now < began + 1min; ++i) {
            action(i);
            run_for(step);
        }
        return now - began;
    }
    Duration time_to_mark_a_total_loss(Duration period) {
        FlowSpec& spec = spec_of(level);
        spec.period = spec.min_period = period;
        spec.q = 0.8;
        const Seat& seat = add({level});
        repeat(300, period, [&](int) { sample(level); });
        EXPECT_EQ(seat.state(level), FlowState::admitted);
        // Otherwise its lease would end before the first heartbeat.
        if (period > 750ms) prove(level);
        return time_to_change(seat, level, 50ms, [&](int i) {
            if (i % (period / 50ms) == 0) sample(level, std::nullopt);
            if (i % 24 == 23) prove(level);
        });
    }
    Duration trial_after_a_second(const std::function<void()>& outage) {
        Seat& seat = add({pressure});
        admit(seat, pressure);
        outage();
        repeat(19, 1s, [&](int) { sample(pressure); });
        outage();
        EXPECT_EQ(seat.marks(pressure).size(), 2);
        return time_to_change(seat, pressure, 1s, [&](int) { sample(pressure); });
    }
};

TEST_F(LateStates, ASensorThatIsHeardButLosesEveryReadingIsMarkedWithinTwoSeconds) {
    EXPECT_LE(time_to_mark_a_total_loss(400ms), 2s);
}

TEST_F(LateStates, KnownIssueATotalLossIsMarkedLateIfPeriodAndDeadlineExceedTwoSeconds) {
    expect_known_issue(to_seconds(time_to_mark_a_total_loss(1500ms)), {.right = Le(2), .at_worst = Le(4)});
}

TEST_F(LateStates, KnownIssueAResultIsLateIfTheHostWakesTheControllerLate) {
    Seat& seat = add({valve});
    admit(seat, valve);
    run_for(1s);
    seat.results.clear();
    receipt_delay = [] { return std::nullopt; };
    command(seat);
    const Instant due = now + spec_of(valve).deadline + 1s;
    run_for(due - now - 10ms);
    seat.running = false;
    run_for(60ms);
    seat.running = true;
    while (seat.results.empty() && now < due + 1s) run_for(1ms);
    ASSERT_EQ(seat.results.size(), 1);
    expect_known_issue(to_ms(now - due), {.right = Le(0), .at_worst = Le(52)});
}

TEST_F(LateStates, LimitAFlowStaysMarkedWhileTheHostKeepsStallingItsController) {
    Seat& seat = add({pressure});
    admit(seat, pressure);
    const auto stall_for_a_third_of_each_second = [&](int step) {
        seat.running = step % 20 >= 7;
        sample(pressure);
    };
    ASSERT_LT(time_to_change(seat, pressure, 50ms, stall_for_a_third_of_each_second), 1min);
    const Duration marked_for = time_to_change(seat, pressure, 50ms, stall_for_a_third_of_each_second);
    seat.running = true;
    repeat(2000, 50ms, [&](int) { sample(pressure); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    expect_known_issue(to_seconds(marked_for), {.right = testing::Lt(60), .at_worst = Eq(60)});
}

TEST_F(LateStates, NineCrashesOfItsControllerDoNotKeepAnIdleValveOut) {
    spec_of(valve).period = spec_of(valve).min_period = 10s;
    Seat* seat = &add({valve});
    for (std::uint64_t controller = 1; controller <= 9; ++controller) {
        run_for(15s);
        ASSERT_EQ(seat->state(valve), FlowState::admitted) << controller;
        seat->running = false;
        for (FakeGateway& gateway : gateways) gateway.saw_stop.push_back(controller);
        seat = &add({valve});
    }
    run_for(1min);
    EXPECT_EQ(seat->state(valve), FlowState::admitted);
}

TEST_F(LateStates, AStandbyIsPromisedAFastValveWhosePrimaryFroze) {
    spec_of(valve).period = spec_of(valve).min_period = 20ms;
    Seat& primary = add({valve});
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    const auto commands = [&](int) {
        if (primary.running) command(primary);
        command(standby);
    };
    repeat(750, 20ms, commands);
    ASSERT_EQ(primary.state(valve), FlowState::admitted);
    primary.running = false;
    repeat(250, 20ms, commands);
    ASSERT_TRUE(standby.controller.status(valve).in_charge);
    EXPECT_EQ(standby.state(valve), FlowState::admitted);
}

/// By period and deadline, in milliseconds. Two readings are due within 2 s.
struct SlowerSensor : LateStates, testing::WithParamInterface<std::pair<int, int>> {
    SlowerSensor() { spec_of(level).deadline = GetParam().second * 1ms; }

    Duration period = GetParam().first * 1ms;
};
INSTANTIATE_TEST_SUITE_P(Paces, SlowerSensor,
                         testing::Values(std::pair(500, 1000), std::pair(600, 1000), std::pair(600, 1300),
                                         std::pair(900, 1000), std::pair(1000, 120), std::pair(1000, 500),
                                         std::pair(1500, 250)));

TEST_P(SlowerSensor, ThatLosesEveryReadingIsMarkedWithinTwoSeconds) {
    EXPECT_LE(to_ms(time_to_mark_a_total_loss(period)), 2000);
}

TEST_P(SlowerSensor, ThatLosesOneIsNotMarked) {
    FlowSpec& spec = spec_of(level);
    spec.period = spec.min_period = period;
    const Seat& seat = add({level});
    const auto steps = static_cast<int>(period / 100ms);
    repeat(300 * steps, 100ms, [&](int i) {
        if (i % steps == 0) sample(level, i == 200 * steps ? std::nullopt : std::optional(spec.deadline * 9 / 10));
        prove(level);
    });
    EXPECT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
}

/// No sensor is heard, so no gateway can tell for how long the plant has run.
struct UnheardSensor : LateStates {
    void set_earlier_starts(std::uint64_t starts) {
        for (FakeGateway& gateway : gateways) gateway.mark = wire::StoreMark{.start = starts};
    }
    double seconds_to_decide(const Seat& seat) {
        return to_seconds(time_to_change(seat, level, 1s, [](int) {}));
    }
};

TEST_F(UnheardSensor, IsGivenTimeForTheMeshToFormAtThePlantsFirstStart) {
    set_earlier_starts(0);
    const Seat& seat = add({level});
    EXPECT_NEAR(seconds_to_decide(seat), 45, 1);
    EXPECT_THAT(seat.controller.status(level).reason, testing::Not(testing::HasSubstr("forming")));
}

TEST_F(UnheardSensor, IsRefusedWithinTenSecondsAfterABlackoutOfAllGateways) {
    set_earlier_starts(1);
    const Seat& seat = add({level});
    EXPECT_LE(seconds_to_decide(seat), 10);
    EXPECT_EQ(seat.statuses.back().cause, Cause::never_heard);
    EXPECT_THAT(seat.statuses.back().reason, testing::HasSubstr("forming"));
    run_for(40s);
    EXPECT_THAT(seat.statuses.back().reason, testing::Not(testing::HasSubstr("forming")));
}

TEST_F(UnheardSensor, IsRefusedWithinTenSecondsDuringTheBlackout) {
    for (FakeGateway& gateway : gateways) gateway.running = false;
    const Seat& seat = add({level});
    EXPECT_LE(seconds_to_decide(seat), 10);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::no_gateway);
}

TEST_F(LateStates, ReadingsThatSuddenlyTakeMostOfALongDeadlineAreNotTakenForLost) {
    FlowSpec& spec = spec_of(level);
    spec.period = spec.min_period = 400ms;
    spec.deadline = 3s;
    const Seat& seat = add({level});
    repeat(300, spec.period, [&](int i) {
        sample(level, i < 200 ? 10ms : 2800ms);
        prove(level);
    });
    EXPECT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
}

TEST_F(LateStates, TheTrialAfterASecondFreezeTakesEightSeconds) {
    EXPECT_LE(trial_after_a_second([&] { run_for(3s); }), 9s);
}

TEST_F(LateStates, KnownIssueTheTrialAfterASecondSilenceTakesHalfAMinute) {
    const Duration took = trial_after_a_second([&] { repeat(3, 1s, [&](int) { sample(pressure, std::nullopt); }); });
    expect_known_issue(to_seconds(took), {.right = Le(9), .at_worst = Le(31)});
}

/// A sensor whose file allows a faster pace than the lists do, so that it tells of no excess itself.
struct OldPace : LateStates, testing::WithParamInterface<int> {
    void readings(Duration span, Duration gap) {
        repeat(static_cast<int>(span / 40ms), 40ms,
               [&](int i) { i % (gap / 40ms) == 0 ? arrive(level, next_serial[level]++, now) : prove(level); });
    }
};
INSTANTIATE_TEST_SUITE_P(Milliseconds, OldPace, testing::Values(40, 1000, 3000));

TEST_P(OldPace, StaysOverRateUntilItKeepsItsRate) {
    Seat& seat = add({level});
    readings(20s, 4s);
    ASSERT_EQ(seat.state(level), FlowState::admitted);
    readings(5min, std::chrono::milliseconds(GetParam()));
    ASSERT_EQ(seat.marks(level).size(), 1);
    EXPECT_EQ(seat.controller.status(level).cause, Cause::over_rate);
    EXPECT_THAT(seat.controller.status(level).reason, testing::HasSubstr("LT-1.device"));
    readings(20s, 4s);
    EXPECT_EQ(seat.state(level), FlowState::admitted);
}

// The device takes up to a second to read its new file, and keeps its old pace until then.
TEST_F(LateStates, ASensorWhosePeriodGrowsIsNotMarked) {
    FlowSpec& spec = spec_of(level);
    spec.period = spec.min_period = 50ms;
    const Seat& seat = add({level});
    repeat(300, 50ms, [&](int) { sample(level); });
    ASSERT_EQ(seat.state(level), FlowState::admitted);
    ASSERT_THAT(seat.marks(level), testing::IsEmpty());
    spec.period = spec.min_period = 5s;
    ++directory.version;
    tell(wire::DirectoryUpdate{directory});
    const auto reading = [&](int) { arrive(level, next_serial[level]++, now); };
    repeat(20, 50ms, reading);
    repeat(60, 1s, [&](int i) { i > 0 && i % 5 == 0 ? reading(i) : prove(level); });
    EXPECT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
}

TEST_F(LateStates, ASlowSensorIsMarkedInTimeIfDiskAndWireExceedItsDeadlineOnlyTogether) {
    FlowSpec& spec = spec_of(level);
    spec.period = spec.min_period = 20s;
    spec.deadline = 250ms;
    const Seat& seat = add({level});
    Duration sync = 10ms;
    const auto step = [&](int i) { i % 200 == 195 ? sample(level, sync) : prove(level); };
    repeat(600, 100ms, step);
    ASSERT_EQ(seat.state(level), FlowState::admitted);
    sync = wire_lag = 170ms;
    for (FakeGateway& gateway : gateways) gateway.disk = {.sync = sync, .least_sync = sync};
    const std::size_t delivered = seat.readings.size();
    const Duration took = time_to_change(seat, level, 100ms, step);
    EXPECT_EQ(seat.readings.size(), delivered) << "no reading can be on time";
    EXPECT_LE(to_seconds(took), 2);
}

TEST_F(LateStates, ReadingsThatWereHeldUpTogetherAreNotOverRate) {
    spec_of(level).period = spec_of(level).min_period = 20ms;
    const Seat& seat = add({level});
    repeat(3000, 20ms, [&](int i) { sample(level, (40 - i % 40) * 20ms); });
    EXPECT_EQ(seat.state(level), FlowState::admitted);
    EXPECT_THAT(seat.marks(level), testing::IsEmpty());
}

TEST_F(LateStates, KnownIssueAReadingFromJustBeforeAClosingIsDropped) {
    Seat& seat = add({level});
    admit(seat, level);
    prove(level, PathReport{.hops = 1});
    run_for(100ms);
    seat.readings.clear();
    seat.controller.close(level);
    tell(wire::Evidence{.arrivals = {{level, next_serial[level], payload_of(0), now - 5ms, 20ms}}});
    run_for(1s);
    expect_known_issue(seat.readings.size(), {.right = Eq(1U), .at_worst = Eq(0U)});
}

}  // namespace
}  // namespace punctual::controller_test
