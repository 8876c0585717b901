#include <gmock/gmock.h>

#include <set>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/swarm/ledger.hpp"
#include "punctual/swarm/limits_of_promises.hpp"
#include "punctual/swarm/lost_stores.hpp"
#include "punctual/swarm/owed_budget.hpp"
#include "punctual/swarm/recovery_checker.hpp"
#include "punctual/swarm/shared_budget.hpp"
#include "punctual/swarm/state_checker.hpp"
#include "punctual/swarm/tight_stores.hpp"

namespace punctual::swarm {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Key;
using testing::Not;

constexpr FlowId reading{0};
constexpr FlowId command{1};

Plant three_gateways_and_a_valve() {
    sim::PlantBuilder builder;
    for (int i = 0; i < 3; ++i) builder.add_device(Role::gateway, {});
    const std::size_t valve = builder.add_device(Role::actuator, {});
    builder.add_flow(valve, {.direction = Direction::up, .deadline = 100ms});
    builder.add_flow(valve, {.direction = Direction::down, .deadline = 100ms});
    return builder.plant;
}

struct LedgerTest : testing::Test {
    void device(Stage stage, FlowId flow, Duration at, std::uint8_t payload) {
        ledger.at_device(TrueTime{at}, {stage, flow, TrueTime{at}, {&payload, 1}});
    }
    void controller(Stage stage, FlowId flow, Duration at, std::uint8_t payload, Party party = Party::primary) {
        ledger.at_controller(TrueTime{at}, party, {stage, flow, TrueTime{at}, {&payload, 1}});
    }

    Failures failures;
    Ledger ledger{three_gateways_and_a_valve().directory, failures};
};

TEST_F(LedgerTest, AllowsTheDeadlineAndNotAMicrosecondMore) {
    device(Stage::sent, reading, 0ms, 1);
    controller(Stage::delivered, reading, 100ms, 1);
    EXPECT_THAT(failures.kinds, Not(Contains(Key("late"))));
    controller(Stage::delivered, reading, 100ms + 1us, 1, Party::standby);
    EXPECT_THAT(failures.kinds, Contains(Key("late")));
    EXPECT_THAT(failures.kinds, Not(Contains(Key("duplicate"))));
}

TEST_F(LedgerTest, AValveHasOneBudgetForBothControllers) {
    Directory directory = three_gateways_and_a_valve().directory;
    directory.flows[number(command)].spec.q = 0.999;
    StateLog primarys;
    primarys.add({command, TrueTime{}, "admitted"});
    TrueTime now{10ms};
    SharedBudget budget([&] { return now; });
    budget.on_status({.flow = command, .state = FlowState::admitted});
    ledger.took_charge(Party::standby, command);
    controller(Stage::sent, command, 1ms, 1);
    controller(Stage::sent, command, 2ms, 2, Party::standby);  // Not yet promised.
    controller(Stage::sent, command, 11ms, 3, Party::standby);
    budget.check(directory, ledger, primarys, failures);
    EXPECT_EQ(failures.text(), "");
    controller(Stage::sent, command, 12ms, 4, Party::standby);
    budget.check(directory, ledger, primarys, failures);
    EXPECT_THAT(failures.kinds, Contains(Key("shared_window")));
}

TEST_F(LedgerTest, CommandsThatAreTurnedDownAgeNoMissOfTheOtherController) {
    Directory directory = three_gateways_and_a_valve().directory;
    directory.flows[number(command)].spec.q = 0.999;
    SharedBudget budget([] { return TrueTime{}; });
    budget.on_status({.flow = command, .state = FlowState::admitted});
    ledger.took_charge(Party::standby, command);
    const auto payload = [](int i) { return Buffer{static_cast<std::uint8_t>(i >> 8), static_cast<std::uint8_t>(i)}; };
    for (int i = 0; i <= 2000; ++i) {
        const TrueTime now{i * 1ms};
        const Party party = i < 2 || i == 2000 ? Party::standby : Party::primary;
        ledger.at_controller(now, party, {Stage::sent, command, now, view(payload(i))});
    }
    budget.check(directory, ledger, {}, failures);
    EXPECT_EQ(failures.text(), "");
    ledger.turned_down(command, view(payload(7)));
    budget.check(directory, ledger, {}, failures);
    EXPECT_THAT(failures.kinds, Contains(Key("shared_window")));
}

TEST_F(LedgerTest, FindsEachUncleanHandOver) {
    device(Stage::sent, reading, 0ms, 1);
    device(Stage::sent, reading, 1ms, 2);
    for (const std::uint8_t payload : {2, 1, 2, 3}) controller(Stage::delivered, reading, 5ms, payload);
    controller(Stage::sent, command, 6ms, 1);
    controller(Stage::confirmed, command, 7ms, 1);
    for (const char* kind : {"reordered", "duplicate", "altered", "false_receipt"}) {
        EXPECT_EQ(failures.kinds[kind].count, 1) << kind;
    }
    EXPECT_EQ(failures.kinds["unsynced"].count, 4);
}

TEST_F(LedgerTest, FindsAFencedControllerAtTheValve) {
    ledger.took_charge(Party::primary, command);
    ledger.took_charge(Party::standby, command);
    const auto send = [&](Party party, std::uint8_t payload) {
        controller(Stage::sent, command, payload * 1s, payload, party);
        device(Stage::delivered, command, payload * 1s + 5ms, payload);
    };
    send(Party::primary, 1);
    send(Party::standby, 2);
    EXPECT_EQ(failures.text(), "");
    send(Party::primary, 3);
    EXPECT_THAT(failures.kinds, Contains(Key("unfenced")));
}

TEST(LimitsOfPromises, ExcuseLostCopiesOnlyWithoutTenCalmSecondsBetweenTwoLostDisks) {
    Trial trial{three_gateways_and_a_valve()};
    auto& events = trial.scenario.events;
    events.push_back({30s, 3s, event::PowerOff{{0}, event::PowerOff::Disk::empty}});
    events.push_back({35s, 1s, event::PowerOff{{0}, event::PowerOff::Disk::old}});
    events.push_back({46s, 3s, event::PowerOff{{1}, event::PowerOff::Disk::empty}});
    EXPECT_FALSE(loses_two_disks(trial));
    events.push_back({40s, 1s, event::Pause{{3}}});
    EXPECT_FALSE(loses_two_disks(trial));
    events.push_back({40s, 1s, event::Pause{{2}}});
    EXPECT_TRUE(loses_two_disks(trial));
    EXPECT_TRUE(applies(report::Rule::late, trial.plant.directory.flows[0].name, trial));
    EXPECT_EQ(wired_side_is_whole(trial), TrueTime{49s});
    events.push_back({60s, 1s, event::Pause{{3}}});
    EXPECT_EQ(wired_side_is_whole(trial), TrueTime{49s}) << "that is a device";
}

TEST(LimitsOfPromises, AControllerThatStopsExcusesMissingCommandsButNotMissingReadings) {
    Trial trial{three_gateways_and_a_valve()};
    trial.mishaps = {{Mishap::Kind::controller_off, 30s, 1s}};
    const auto& flows = trial.plant.directory.flows;
    EXPECT_TRUE(applies(report::Rule::bad_record, flows[number(reading)].name, trial));
    EXPECT_FALSE(applies(report::Rule::bad_record, flows[number(command)].name, trial));
}

/// Each state comes a second after the last.
std::string failures_of_states(const std::vector<FlowState>& states) {
    Failures failures;
    StateChecker checker("primary", failures);
    Instant now;
    for (const FlowState state : states) checker.on_status({.state = state, .since = now += 1s});
    return failures.text();
}

TEST(StateChecker, CatchesAShortMarkAndAStateThatMayNotFollow) {
    using enum FlowState;
    EXPECT_EQ(failures_of_states({refused, admitted, degraded, degraded, admitted, closed, pending}), "");
    EXPECT_THAT(failures_of_states({admitted, degraded, admitted}), HasSubstr("flicker"));
    EXPECT_THAT(failures_of_states({admitted, refused}), HasSubstr("bad_state"));
    EXPECT_THAT(failures_of_states({admitted, degraded, pending}), HasSubstr("bad_state"));
}

TEST_F(LedgerTest, ExcusesOnlyTheFirstExcessOfASensorThatOutrunsItsDeclaredRate) {
    Trial trial{three_gateways_and_a_valve()};
    auto& flows = trial.plant.directory.flows;
    trial.scenario.events = {{30s, 10s, event::Alarm{{0, 1}, 100ms}}};
    StateLog states;
    for (FlowEntry& flow : flows) {
        flow.spec.min_period = 1s;
        flow.spec.q = 0.999;
        states.add(StatusRow{flow.spec.id, TrueTime{}, "admitted"});
    }
    const auto excused = [&](FlowId flow) {
        return overdrawn_only_by_its_excess(trial, flows[number(flow)].name, ledger, states);
    };
    for (std::uint8_t i = 0; i < 20; ++i) device(Stage::sent, reading, 30s + i * 100ms, i);
    EXPECT_TRUE(excused(reading)) << "another flow's alarm may be in the way";
    trial.scenario.events = {{30s, 10s, event::Alarm{{0}, 100ms}}, {20s, 7s, event::Pause{{0}}}};
    EXPECT_FALSE(excused(reading)) << "its path is healthy";
    trial.scenario.events.push_back({30s, 1s, event::Pause{{0}}});
    EXPECT_TRUE(excused(reading));
    EXPECT_FALSE(excused(command));
    device(Stage::sent, reading, 32s, 20);
    EXPECT_FALSE(excused(reading));
}

TEST_F(LedgerTest, ExcusesNoExcessOnceTheControllerHasBeenHandedSomeOfIt) {
    Trial trial{three_gateways_and_a_valve()};
    FlowEntry& flow = trial.plant.directory.flows[0];
    flow.spec.min_period = 1s;
    flow.spec.q = 0.999;
    trial.scenario.events = {{30s, 10s, event::Alarm{{0}, 100ms}}, {30s, 1s, event::Pause{{0}}}};
    StateLog states;
    states.add(StatusRow{reading, TrueTime{}, "admitted"});
    for (std::uint8_t i = 0; i < 20; ++i) device(Stage::sent, reading, 30s + i * 100ms, i);
    controller(Stage::delivered, reading, 30550ms, 5);
    EXPECT_FALSE(overdrawn_only_by_its_excess(trial, flow.name, ledger, states));
}

/// A sensor beside two gateways, and a record in which it is marked at 31 s, in a fault that ends at 35 s.
struct Recovery : testing::Test {
    static Trial one_sensor() {
        sim::PlantBuilder builder;
        for (int i = 0; i < 2; ++i) builder.add_device(Role::gateway, {});
        builder.add_flow(builder.add_device(Role::sensor, {5, 0}), {.period = 1s, .deadline = 500ms, .q = 0.99});
        Trial trial{builder.plant};
        trial.scenario.events = {{30s, 5s, event::Pause{{0}}}};
        return trial;
    }
    void becomes(std::string_view state, Duration at, std::string_view cause = {}) {
        states.add(StatusRow{reading, TrueTime{at}, state, cause, cause});
    }
    /// Every reading arrives, but those sent in `lost`.
    std::string failures_if(Span lost = {}) {
        Failures ignored;
        Ledger ledger(trial.plant.directory, ignored);
        for (std::uint8_t second = 0; second < 117; ++second) {
            const TrueTime now{second * 1s};
            ledger.at_device(now, {Stage::sent, reading, now, {&second, 1}});
            if (!lost.holds(now) && !standby_loses.holds(now))
                ledger.at_controller(now, Party::standby, {Stage::delivered, reading, now, {&second, 1}});
            if (!lost.holds(now))
                ledger.at_controller(now, Party::primary, {Stage::delivered, reading, now, {&second, 1}});
        }
        Failures failures;
        RecoveryChecker(trial, ledger, states, standbys_states, failures).check();
        return failures.text();
    }
    void SetUp() override {
        becomes("admitted", 10s);
        becomes("degraded", 31s, "shed");
    }

    Trial trial = one_sensor();
    Span standby_loses;
    StateLog states;
    StateLog standbys_states;
};

TEST_F(Recovery, AFlowThatCarriesItsReadingsMustAlsoBeAdmittedAgain) {
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted"));
    becomes("admitted", 50s);
    becomes("degraded", 55s, "missing");
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted"));
    becomes("admitted", 95s);
    EXPECT_EQ(failures_if(), "");
}

TEST_F(Recovery, AReturnAfterSixtySecondsIsLate) {
    becomes("admitted", 96s);
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted"));
}

TEST_F(Recovery, AMarkMustStopBlamingGatewaysThatAreBack) {
    EXPECT_THAT(failures_if(), Not(HasSubstr("stale_cause")));
    becomes("refused", 33s, "no_replica");
    EXPECT_THAT(failures_if(), HasSubstr("stale_cause"));
}

TEST_F(Recovery, AControllerThatHasRestartedMustDecide) {
    EXPECT_THAT(failures_if(), Not(HasSubstr("undecided")));
    becomes("pending", 35s);
    EXPECT_THAT(failures_if(), HasSubstr("undecided"));
}

TEST_F(Recovery, OnlyAFlowThatIsClosedByThenMayStillBlameThem) {
    becomes("refused", 33s, "no_replica");
    trial.scenario.events.push_back({5s, {}, event::Open{{0}}});
    EXPECT_THAT(failures_if(), HasSubstr("stale_cause"));
    trial.scenario.events.back().lasts = 29s;
    EXPECT_THAT(failures_if(), Not(HasSubstr("stale_cause")));
}

TEST_F(Recovery, AFlowThatStopsCarryingIsStuck) {
    EXPECT_THAT(failures_if({TrueTime{30s}, TrueTime{200s}}), HasSubstr("stuck"));
}

TEST_F(Recovery, AValveMustReturnUnlessAStandbyHasIt) {
    sim::PlantBuilder builder;
    builder.plant = trial.plant;
    for (int i = 0; i < 3; ++i)
        builder.add_flow(builder.add_device(Role::actuator, {0, 5}),
                         {.direction = Direction::down, .period = 1s, .deadline = 500ms, .q = 0.9});
    trial.plant = builder.plant;
    becomes("admitted", 40s);
    for (const FlowId valve : {FlowId{1}, FlowId{2}, FlowId{3}})
        states.add(StatusRow{valve, TrueTime{31s}, "degraded", "other_controller", "other_controller"});
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted x3")) << "there is no other controller";
    trial.standby = true;
    EXPECT_EQ(failures_if(), "");
    states.add(StatusRow{FlowId{3}, TrueTime{40s}, "degraded", "missing", "missing"});
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted x1"));
}

TEST_F(Recovery, NoReturnIsOwedWithoutBudgetForAnotherOutage) {
    EXPECT_THAT(failures_if({TrueTime{16s}, TrueTime{35s}}), HasSubstr("not_readmitted"));
    EXPECT_EQ(failures_if({TrueTime{15s}, TrueTime{35s}}), "");
}

TEST_F(Recovery, WhatASensorSentBeforeARestartThatTheControllerSleptThroughIsChargedAtItsFastestRate) {
    FlowSpec& flow = trial.plant.directory.flows[0].spec;
    flow.min_period = 100ms;
    flow.q = 0.95;
    const Span lost{TrueTime{30s}, TrueTime{36s}};
    trial.mishaps = {{Mishap::Kind::controller_paused, 30s, 6s}};
    EXPECT_THAT(failures_if(lost), HasSubstr("not_readmitted"));
    trial.scenario.events = {{35s, 1ms, event::PowerOff{{2}}}};
    EXPECT_EQ(failures_if(lost), "") << "70 readings fit that time, an outage may add 22, and a return needs 22";
    trial.mishaps = {{Mishap::Kind::controller_paused, 30s, 3s}};
    EXPECT_THAT(failures_if(lost), HasSubstr("not_readmitted"));
}

TEST_F(Recovery, OnlyTheLossOfMostDisksExcusesABudgetInWhichNothingMissed) {
    becomes("degraded", 40s, "budget_spent");
    trial.scenario.events.push_back({30s, 5s, event::PowerOff{{0, 1}, event::PowerOff::Disk::empty}});
    sim::PlantBuilder builder{trial.plant};
    builder.add_device(Role::gateway, {});
    trial.plant = builder.plant;
    EXPECT_EQ(failures_if(), "");
    builder.add_device(Role::gateway, {});
    trial.plant = builder.plant;
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted"));
}

TEST_F(Recovery, APrimaryThatHasBeenAwayMayBeChargedWhatItsStandbyWasPromisedAndMissed) {
    trial.standby = true;
    becomes("degraded", 40s, "budget_spent");
    standbys_states.add(StatusRow{reading, TrueTime{5s}, "admitted"});
    standby_loses = {TrueTime{10s}, TrueTime{30s}};
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted")) << "it has taken nothing over";
    becomes("degraded", 41s, "no_replica");
    becomes("degraded", 43s, "budget_spent");
    EXPECT_EQ(failures_if(), "");
    standbys_states.add(StatusRow{reading, TrueTime{12s}, "degraded"});
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted")) << "few of those were promised";
}

TEST_F(Recovery, AReadingThatBothControllersMissedIsChargedOnce) {
    trial.standby = true;
    standbys_states.add(StatusRow{reading, TrueTime{5s}, "admitted"});
    standbys_states.add(StatusRow{reading, TrueTime{31s}, "degraded"});
    becomes("degraded", 41s, "no_replica");
    becomes("degraded", 43s, "budget_spent");
    const Span lost{TrueTime{22s}, TrueTime{35s}};
    EXPECT_THAT(failures_if(lost), HasSubstr("not_readmitted"));
    standby_loses = {TrueTime{10s}, TrueTime{19s}};
    EXPECT_EQ(failures_if(lost), "");
}

TEST_F(Recovery, ARestartBesideAStandbyThatMissedNothingIsNoExcuse) {
    trial.standby = true;
    trial.mishaps = {{Mishap::Kind::controller_off, 30s, 1s}};
    standbys_states.add(StatusRow{reading, TrueTime{5s}, "admitted"});
    becomes("degraded", 40s, "budget_spent");
    EXPECT_THAT(failures_if(), HasSubstr("not_readmitted"));
}

TEST_F(Recovery, HeavyFlowsAreLeftOutOfTheCalmRun) {
    sim::PlantBuilder builder{trial.plant};
    builder.plant.directory.flows[0].spec.priority = lowest_priority;
    trial.heavy_flows = {builder.add_flow(2, {.period = 1s, .deadline = 2s, .q = 0.95, .priority = lowest_priority})};
    trial.plant = builder.plant;
    const auto is_in_calm_run = [&] { return CalmRun(trial, 0, Party::primary).carries_in_last(FlowId{1}, 10s); };
    EXPECT_FALSE(is_in_calm_run());
}

TEST_F(Recovery, NoReturnIsOwedWithoutAPath) {
    trial.plant.directory.flows[0].spec.deadline = 1ms;
    EXPECT_EQ(failures_if(), "");
}

TEST_F(Recovery, AFlowThatCarriesNothingIsStuckWhateverItsState) {
    becomes("admitted", 40s);
    EXPECT_THAT(failures_if({TrueTime{100s}, TrueTime{120s}}), HasSubstr("stuck"));
}

TEST_F(Recovery, ASensorThatBrokeItsRateInAGapMayBeChargedAtThatRate) {
    const Span lost{TrueTime{30s}, TrueTime{50s}};
    trial.scenario.events.push_back({25s, 1s, event::Alarm{{0}, 100ms}});
    EXPECT_THAT(failures_if(lost), HasSubstr("not_readmitted"));
    trial.scenario.events.push_back({33s, 1s, event::Alarm{{0}, 100ms}});
    EXPECT_EQ(failures_if(lost), "");
}

TEST_F(Recovery, ReadingsLostLongBeforeAMarkAreChargedBesideTheOutageThatFollows) {
    FlowSpec& flow = trial.plant.directory.flows[0].spec;
    flow.min_period = 200ms;
    flow.q = 0.985;
    EXPECT_THAT(failures_if({TrueTime{22s}, TrueTime{50s}}), HasSubstr("not_readmitted")) << "it has had no alarm";
    trial.scenario.events.push_back({33s, 1s, event::Alarm{{0}, 200ms}});
    // Of 30 misses, an outage may cost 12 and a return needs 12.
    EXPECT_THAT(failures_if({TrueTime{23s}, TrueTime{50s}}), HasSubstr("not_readmitted"));
    EXPECT_EQ(failures_if({TrueTime{22s}, TrueTime{50s}}), "");
}

TEST_F(LedgerTest, ControllersInASplitAreChargedEachReadingThatEitherMissed) {
    const Trial trial{three_gateways_and_a_valve()};
    FlowSpec sensor = trial.plant.directory.flows[0].spec;
    sensor.period = sensor.min_period = 1s;
    StateLog states;
    states.add(StatusRow{reading, TrueTime{}, "admitted"});
    for (std::uint8_t i = 0; i < 20; ++i) {
        device(Stage::sent, reading, i * 1s, i);
        if (i < 5 || i > 8) controller(Stage::delivered, reading, i * 1s, i);
        if (i < 8 || i > 11) controller(Stage::delivered, reading, i * 1s, i, Party::standby);
    }
    // Seven have missed, and a return needs four.
    for (const int budget : {10, 11}) {
        sensor.q = 1 - budget / 2000.0;
        EXPECT_EQ(has_budget_left(trial, sensor, ledger, states, TrueTime{20s}, &states), budget == 11);
    }
}

TEST_F(LedgerTest, AValveOutrunsItsBudgetOnlyForWhatEarlierMissesHaveTakenOfIt) {
    const Trial trial{three_gateways_and_a_valve()};
    FlowSpec valve = trial.plant.directory.flows[1].spec;
    valve.q = 0.995;
    StateLog states;
    states.add(StatusRow{command, TrueTime{}, "admitted"});
    std::uint8_t serial = 0;
    // Sends these many at once. Half a second later, the receipts of all but the lost have yet to come.
    const auto outruns = [&](Duration at, int lost, int slow) {
        for (int i = 0; i < lost + slow; ++i) {
            controller(Stage::sent, command, at + i * 1ms, ++serial);
            if (i < lost) continue;
            device(Stage::delivered, command, at + 50ms, serial);
            controller(Stage::confirmed, command, at + 1s, serial);
        }
        return outruns_what_is_left(trial, valve, ledger, states, TrueTime{at + 500ms});
    };
    EXPECT_FALSE(outruns(10s, 0, 6));
    EXPECT_FALSE(outruns(20s, 0, 10)) << "a whole budget would not do either";
    EXPECT_FALSE(outruns(30s, 4, 5));
    EXPECT_TRUE(outruns(40s, 0, 6));
}

TEST(Trials, RepeatAndCoverEveryFaultAndPayloadSize) {
    std::set<std::size_t> events;
    std::set<Mishap::Kind> mishaps;
    std::set<int> sizes;
    for (std::uint64_t seed = 1; seed <= 200; ++seed) {
        const Trial trial = draw_trial(seed);
        ASSERT_EQ(describe(trial), describe(draw_trial(seed)));
        for (const Event& event : trial.scenario.events) events.insert(event.what.index());
        for (const Mishap& mishap : trial.mishaps) mishaps.insert(mishap.kind);
        for (const FlowEntry& flow : trial.plant.directory.flows) sizes.insert(flow.spec.payload_bytes);
    }
    for (std::uint64_t seed = first_seed_with_tight_stores; seed < first_seed_with_tight_stores + 20; ++seed) {
        for (const Mishap& mishap : draw_trial(seed).mishaps) mishaps.insert(mishap.kind);
    }
    EXPECT_EQ(events.size(), std::variant_size_v<decltype(Event::what)>);
    EXPECT_EQ(mishaps.size(), number(Mishap::Kind::count));
    EXPECT_EQ(sizes.size(), max_payload_bytes - min_payload_bytes + 1);
}

TEST(Trials, TheFirstFortyCoverEveryLastingCondition) {
    std::set<std::string> seen;
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
        const Trial trial = draw_trial(seed);
        const auto lasting = [&]<class What>(const What& /*kind*/) {
            return std::ranges::count_if(trial.scenario.events, [](const Event& event) {
                return !event.lasts && std::holds_alternative<What>(event.what);
            });
        };
        if (lasting(event::Loss{}) == 1) seen.insert("steady loss");
        if (lasting(event::Loss{}) + lasting(event::Obstruct{}) >= 4) seen.insert("worsening links");
        if (lasting(event::Interference{}) > 0) seen.insert("late noise");
        if (!trial.heavy_flows.empty()) seen.insert("heavy flows");
        for (const FlowEntry& flow : trial.plant.directory.flows) {
            if (flow.spec.deadline > 3s) seen.insert("long deadlines");
            if (flow.spec.period >= 250ms && trial.scenario.duration > 2000 * flow.spec.period) seen.insert("windows");
        }
    }
    EXPECT_THAT(seen, testing::SizeIs(6));
}

}  // namespace
}  // namespace punctual::swarm
