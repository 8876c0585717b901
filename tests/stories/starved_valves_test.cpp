// A plan keeps appointments for an alarm that never comes, and they leave a valve's way no clear window.
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

constexpr double never_admitted = 0.9999;

class StarvedValves : public Story {
protected:
    /// Behind two repeaters, among 30 sensors with this deadline.
    FlowId valve_among_sensors(Duration period, Duration deadline, double q = 0.99, Duration own = 250ms) {
        two_gateways();
        repeater(1, 0);
        repeater(2, 0);
        for (int place = 0; place < 30; ++place) {
            const int row = place / 5;
            sensors_.push_back(
                flow(3 + place % 5 * 0.02, row * 0.08 - 0.2,
                     {.period = 1s, .min_period = 50ms, .deadline = deadline, .q = 0.95, .priority = 1}));
        }
        return flow(3, 0, {.direction = Direction::down, .period = period, .deadline = own, .q = q, .priority = 0});
    }

    /// Behind the same repeaters.
    DeviceIndexes ten_lesser_valves(double q) {
        DeviceIndexes devices;
        for (int place = 1; place <= 10; ++place) {
            devices.push_back(device_of(
                flow(3, 0.02 * place,
                     {.direction = Direction::down, .period = 100ms, .deadline = 250ms, .q = q, .priority = 3})));
        }
        return devices;
    }

    std::vector<FlowId> sensors_;
};

TEST_F(StarvedValves, OneThatHasSpentItsBudgetGetsItsCommandsInAnIdleMesh) {
    const FlowId valve = valve_among_sensors(100ms, 120ms);
    for (const Duration at : {30s, 40s, 50s, 60s}) happens(at, 2500ms, event::Pause{{device_of(valve)}});
    begin(103s);
    end();
    EXPECT_EQ(status(valve).cause, Cause::budget_spent);
    EXPECT_GT(arrived(valve, 70s, 100s), 0.9);
}

TEST_F(StarvedValves, KnownIssueAMarkedValveGetsFewCommandsBesideReadingsWithNoTimeInHand) {
    const FlowId valve = valve_among_sensors(100ms, 70ms, never_admitted);
    begin(63s);
    end();
    expect_known_issue(arrived(valve, 40s, 60s), {.right = testing::Ge(0.9), .at_worst = testing::Ge(0)});
}

TEST_F(StarvedValves, SeveralShareADozenCommandsASecondAndLeaveTheRelaysTimeToListen) {
    valve_among_sensors(250ms, 250ms);
    std::vector<FlowId> marked;
    for (int place = 1; place <= 6; ++place) {
        marked.push_back(flow(
            3, 0.02 * place,
            {.direction = Direction::down, .period = 100ms, .deadline = 250ms, .q = never_admitted, .priority = 3}));
    }
    begin(103s);
    end();
    for (const FlowId valve : marked)
        EXPECT_THAT(arrived(valve, 40s, 100s), testing::AllOf(testing::Gt(0.1), testing::Lt(0.3)));
}

TEST_F(StarvedValves, LesserOnesLeaveOneOfPriority0ItsTurnsToBorrow) {
    const FlowId vital = valve_among_sensors(250ms, 250ms, never_admitted);
    for (int place = 1; place <= 6; ++place) {
        flow(3, 0.02 * place,
             {.direction = Direction::down, .period = 100ms, .deadline = 250ms, .q = never_admitted, .priority = 3});
    }
    begin(63s);
    end();
    EXPECT_GT(arrived(vital, 40s, 60s), 0.8);
}

// Two misses last 200 ms, which is less than a command and its receipt may take. A trial's air would only be taken from
// the others.
TEST_F(StarvedValves, OneWhoseBudgetCannotOutlastAnAnswerGetsNoTrialsForLackOfAnswers) {
    const FlowId valve = valve_among_sensors(100ms, 70ms, 0.999, 150ms);
    happens(30s, 40s, event::Open{{number(valve)}});
    happens(29s, 5s, event::Pause{{device_of(valve)}});
    begin(73s);
    end();
    // Some plans leave it a clear window. Trials that come and go would bring about half of its commands.
    EXPECT_THAT(arrived(valve, 50s, 70s), testing::AnyOf(testing::Lt(0.1), testing::Gt(0.9)));
}

TEST_F(StarvedValves, LesserOnesWithTinyBudgetsTakeNoTrialsThatGetAVitalOneMarked) {
    const FlowId vital = valve_among_sensors(250ms, 250ms, 0.99, 120ms);
    const DeviceIndexes lesser = ten_lesser_valves(0.9985);
    for (const Duration at : {30s, 40s}) happens(at, 2500ms, event::Pause{lesser});
    begin(103s);
    end();
    expect_on_most_seeds(held(vital, 60s, 100s) ? 1 : 0, wrong_on_3_in_100,
                         {.right = testing::Eq(1), .at_worst = testing::Eq(0)});
}

// A gateway thins its spare commands, so it can pass only a trial that has air.
TEST_F(StarvedValves, AVeryFastLesserOneReturnsAfterAnOutage) {
    two_gateways();
    const FlowId valve =
        flow(1, 0, {.direction = Direction::down, .period = 20ms, .deadline = 250ms, .q = 0.99, .priority = 2});
    happens(30s, 500ms, event::Pause{{device_of(valve)}});
    begin(113s);
    end();
    EXPECT_TRUE(held(valve, 100s, 110s));
}

TEST_F(StarvedValves, KnownIssueAMarkedVitalOneGetsFewCommandsWhileLesserOnesKeepItsRelayBusy) {
    const FlowId vital = valve_among_sensors(250ms, 250ms, 0.99, 120ms);
    ten_lesser_valves(0.9);
    begin(103s);
    // The relay has no room for all of them, so some stay marked.
    end_and_count_late_returns();
    expect_on_some_seeds(arrived(vital, 60s, 100s), {.seeds = 1, .most_wrong = 1},
                         {.right = testing::Gt(0.6), .at_worst = testing::Ge(0)}, 20);
}

TEST_F(StarvedValves, KnownIssueAdmittedLesserOnesKeepARelaySoBusyThatAVitalOneIsMarked) {
    const FlowId vital = valve_among_sensors(250ms, 250ms, 0.99, 120ms);
    ten_lesser_valves(0.99);
    begin(103s);
    end_and_count_late_returns();
    expect_on_some_seeds(held(vital, 60s, 100s) ? 1 : 0, {.seeds = 1, .most_wrong = 1},
                         {.right = testing::Eq(1), .at_worst = testing::Eq(0)}, 12);
}

// The sensors have no time to lend, so only a trial's air can bring the valve's first answer.
TEST_F(StarvedValves, OneThatCouldNotBeReachedAsItWasOpenedGetsItsTrial) {
    const FlowId valve = valve_among_sensors(40ms, 70ms);
    happens(30s, 40s, event::Open{{number(valve)}});
    happens(29s, 5s, event::Pause{{device_of(valve)}});
    begin(73s);
    end();
    EXPECT_GT(arrived(valve, 34s, 70s), 0.02);
    // It may go on to spend its budget, and then has no room.
    expect_on_most_seeds(arrived(valve, 50s, 70s), wrong_on_8_in_100,
                         {.right = testing::Ge(0.9), .at_worst = testing::Ge(0)});
}

}  // namespace
}  // namespace punctual
