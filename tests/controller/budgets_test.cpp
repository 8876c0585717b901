#include <gmock/gmock.h>

#include "controller/sensor_bench.hpp"
#include "punctual/controller/delivery/pace.hpp"
#include "support/known_issue.hpp"

// A flow's budget across the lives of its controllers.
namespace punctual::controller_test {
namespace {

struct Budgets : testing::Test, SensorBench {
    static int left(const Seat& seat, FlowId flow) { return seat.controller.status(flow).budget_left; }
    void readings(int count, std::optional<Duration> delay = 10ms) {
        repeat(count, 50ms, [&](int) { sample(pressure, delay); });
    }
    void commands(Seat& seat, int count, Duration period = 100ms) {
        repeat(count, period, [&](int) { command(seat); });
    }
    /// The gateways list only this controller as stopped, or none.
    void see_stop(const std::vector<std::uint64_t>& controllers) {
        for (FakeGateway& gateway : gateways) gateway.saw_stop = controllers;
    }
    /// Sends at this period until the valve is marked, and returns how many commands were promised.
    int promised_until_marked(Seat& seat, Duration period) {
        int promised = 0;
        for (; promised < 100 && seat.state(valve) == FlowState::admitted; ++promised) commands(seat, 1, period);
        return promised;
    }
};

TEST_F(Budgets, ControllersThatNeverPromisedAValveOweNothing) {
    for (int i = 0; i < 14; ++i) {
        Seat& sender = add({valve});
        run_for(1500ms);
        commands(sender, 1);
        ASSERT_EQ(sender.results.at(0).outcome, CommandOutcome::confirmed);
        sender.running = false;
    }
    Seat& seat = add({valve});
    admit(seat, valve);
    EXPECT_EQ(left(seat, valve), 20);
}

TEST_F(Budgets, AStopThatWasSeenStaysSettledWhenTheGatewaysForgetIt) {
    Seat& first = add({valve});
    admit(first, valve);
    first.running = false;
    see_stop({1});
    Seat& second = add({valve});
    admit(second, valve);
    ASSERT_EQ(left(second, valve), 20 - 2);
    see_stop({});
    commands(second, 4, 250ms);
    EXPECT_EQ(left(second, valve), 20 - 2);
    second.controller.close(valve);
    run_for(200ms);
    second.running = false;
    Seat& third = add({valve});
    admit(third, valve);
    EXPECT_EQ(left(third, valve), 20 - 2);
}

// The other may go on promising under that escrow for as long as a split lasts, and have its misses at the end.
TEST_F(Budgets, CommandsSentWithoutAMajorityDoNotAgeAnothersEscrow) {
    Seat& other = add({valve});
    admit(other, valve);
    Seat& cut_off = add({valve}, {.role = ControllerRole::standby});
    commands(other, 12, 250ms);
    other.running = false;
    while (!cut_off.controller.status(valve).in_charge) run_for(1ms);
    cut_off.deaf_to = cut_off.unheard_by = {LinkId{1}, LinkId{2}};
    commands(cut_off, 2100);
    ASSERT_TRUE(cut_off.controller.status(valve).in_charge);
    cut_off.deaf_to = cut_off.unheard_by = {};
    admit(cut_off, valve);
    EXPECT_EQ(left(cut_off, valve), 20 - 4);
    commands(cut_off, 2100);
    EXPECT_EQ(left(cut_off, valve), 20);
}

/// The primary has had three misses, and has then been away for a whole window of its standby's commands.
struct PrimarysRecord : Budgets {
    void SetUp() override {
        admit(primary, valve);
        valve_alive = false;
        commands(primary, 3);
        run_for(3s);
        valve_alive = true;
        ASSERT_EQ(left(primary, valve), 20 - 3);
        primary.running = false;
        admit(standby, valve);
        commands(standby, 2100);
        ASSERT_EQ(left(standby, valve), 20);
    }
    void stop_standby() {
        standby.controller.close(valve);
        run_for(3s);
        standby.running = false;
    }

    Seat& primary = add({valve});
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
};

TEST_F(PrimarysRecord, KeepsItsMissesAcrossARestartUntilItsOwnCommandsHaveAgedThem) {
    stop_standby();
    Seat& restarted = add({valve});
    admit(restarted, valve);
    EXPECT_EQ(left(restarted, valve), 20 - 3);
    commands(restarted, 2000);
    EXPECT_EQ(left(restarted, valve), 20);
}

TEST_F(PrimarysRecord, KeepsThemAcrossAPauseAtNoCostToTheStandby) {
    primary.running = true;
    commands(standby, 50);
    EXPECT_EQ(left(standby, valve), 20);
    stop_standby();
    admit(primary, valve);
    EXPECT_EQ(left(primary, valve), 20 - 3);
}

TEST_F(PrimarysRecord, IsAgedByCommandsThatAreTurnedDown) {
    primary.running = true;
    Seat& restarted = add({valve});
    repeat(2000, 100ms, [&](int) {
        for (Seat* seat : {&primary, &restarted, &standby}) command(*seat);
    });
    primary.controller.close(valve);
    restarted.controller.close(valve);
    stop_standby();
    EXPECT_EQ(left(primary, valve), 20);
    EXPECT_EQ(left(restarted, valve), 20);
}

TEST_F(Budgets, ARestartedStandbyKeepsMissesThatAreStillInItsOwnRecord) {
    const ControllerConfig as_standby{.role = ControllerRole::standby};
    Seat& standby = add({valve}, as_standby);
    admit(standby, valve);
    valve_alive = false;
    commands(standby, 3);
    run_for(3s);
    valve_alive = true;
    ASSERT_EQ(left(standby, valve), 20 - 3);
    standby.running = false;
    Seat& primary = add({valve});
    admit(primary, valve);
    commands(primary, 2100);
    EXPECT_EQ(left(primary, valve), 20);
    primary.controller.close(valve);
    run_for(3s);
    primary.running = false;
    Seat& restarted = add({valve}, as_standby);
    admit(restarted, valve);
    EXPECT_EQ(left(restarted, valve), 20 - 3);
    commands(restarted, 2000);
    EXPECT_EQ(left(restarted, valve), 20);
}

TEST_F(Budgets, AValvesCheckpointsWithOneSerialAreOrdered) {
    Seat& first = add({valve});
    admit(first, valve);
    valve_alive = false;
    commands(first, 3);
    const wire::Checkpoint open = checkpoints[valve];
    run_for(3s);
    ASSERT_NE(checkpoints[valve].state, open.state);
    ASSERT_EQ(checkpoints[valve].next_serial, open.next_serial);
    EXPECT_TRUE(open.precedes(checkpoints[valve]));
}

TEST_F(Budgets, AStandbyWithoutAValveSavesItsSensorsBudgets) {
    const ControllerConfig standby{.role = ControllerRole::standby};
    Seat& first = add({pressure}, standby);
    readings(200);
    readings(60, std::nullopt);
    readings(200);
    const int before = left(first, pressure);
    ASSERT_LE(before, 62);
    first.running = false;
    Seat& restarted = add({pressure}, standby);
    readings(20);
    EXPECT_LE(left(restarted, pressure), before);
}

TEST_F(Budgets, AStandbyThatIsAloneWritesTheHistoryOfStatus) {
    add({pressure}, {.role = ControllerRole::standby});
    readings(200);
    const auto has_admission = [](const FakeGateway& gateway) {
        return std::ranges::count(gateway.rows, number(FlowState::admitted), &HistoryRow::code) > 0;
    };
    EXPECT_TRUE(std::ranges::any_of(gateways, has_admission));
}

TEST_F(Budgets, WhatADeadPrimaryLeftOpenIsChargedOnce) {
    const ControllerConfig standby{.role = ControllerRole::standby};
    Seat& primary = add({pressure});
    add({pressure, valve}, standby);
    readings(200);
    primary.running = false;
    readings(1, std::nullopt);
    readings(100);
    for (int life = 0; life < 3; ++life) {
        Seat& other = add({pressure, valve}, standby);
        readings(40);
        other.controller.take_over(valve);
        readings(160);
        EXPECT_EQ(left(other, pressure), 100 - 41) << life;
        EXPECT_EQ(other.state(pressure), FlowState::admitted) << life;
    }
}

TEST_F(Budgets, BesideAStandbyACleanRestartIsChargedAsAStop) {
    Seat& primary = add({pressure});
    Seat& standby = add({pressure, valve}, {.role = ControllerRole::standby});
    readings(200);
    // The standby's checkpoint is the later.
    standby.controller.on_link_up(now, LinkId{2}, {.gateway = Address{2}});
    readings(20);
    primary.running = false;
    see_stop({1});
    readings(10);
    Seat& restarted = add({pressure});
    readings(20);
    EXPECT_EQ(left(restarted, pressure), 100 - 11);
}

/// One controller is cut off while the sensor spends most of its budget under the other.
struct Absence : Budgets {
    void begin(const std::vector<FlowId>& flows, ControllerRole of_absent) {
        const bool primary = of_absent == ControllerRole::primary;
        absent = &add(flows, {.role = of_absent});
        other = &add(flows, {.role = primary ? ControllerRole::standby : ControllerRole::primary});
        readings(200);
        cut_at = now;
        absent->deaf_to = absent->unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
        readings(100);
    }
    void outage() {
        readings(50, std::nullopt);
        readings(200);
    }
    void come_back() {
        absent->deaf_to = absent->unheard_by = {};
        for (std::uint16_t link = 0; link < gateway_count; ++link) {
            absent->controller.on_link_down(now, LinkId{link});
            absent->controller.on_link_up(now, LinkId{link}, {.gateway = Address{link}});
        }
    }
    /// Each of the other's marks followed 40 promised misses.
    void expect_misses_of_both() {
        ASSERT_LT(left(*other, pressure), 30);
        const std::int64_t missed =
            (absent->marks(pressure).at(0).since - cut_at) / 50ms + 1 + 40 * std::ssize(other->marks(pressure));
        EXPECT_LE(left(*absent, pressure), 100 - missed);
        // A lost reading has no time stamp. That leaves one in doubt at each mark, and at each end of the absence.
        EXPECT_GE(left(*absent, pressure), 100 - missed - std::ssize(other->marks(pressure)) - 2);
    }

    Instant cut_at;
    Seat* absent = nullptr;
    Seat* other = nullptr;
};

TEST_F(Absence, APrimaryThatIsInChargeAgainHasItsStandbysMisses) {
    begin({pressure, valve}, ControllerRole::primary);
    outage();
    outage();
    come_back();
    readings(100);
    other->running = false;
    readings(20);
    ASSERT_TRUE(absent->controller.status(valve).in_charge);
    expect_misses_of_both();
}

TEST_F(Absence, SoHasAPrimaryWithoutAValve) {
    begin({pressure}, ControllerRole::primary);
    outage();
    outage();
    come_back();
    readings(20);
    expect_misses_of_both();
}

TEST_F(Absence, AStandbyHasThoseOfAControllerThatItNeverHeard) {
    begin({pressure, valve}, ControllerRole::standby);
    other->running = false;
    see_stop({2});
    other = &add({pressure, valve});
    readings(200);
    outage();
    outage();
    other->running = false;
    come_back();
    readings(60);
    expect_misses_of_both();
}

TEST_F(Absence, AReportRefundsNoneOfWhatEitherHasMissed) {
    begin({pressure, valve}, ControllerRole::standby);
    other->running = false;
    other = &add({pressure, valve});
    readings(200);
    const Instant failed = now;
    outage();
    other->running = false;
    come_back();
    readings(60);
    report();
    readings(20);
    const auto promised_since = [](Instant from, const Seat& seat) {
        return (seat.marks(pressure).at(0).since - from) / 50ms + 1;
    };
    const std::int64_t missed = promised_since(cut_at, *absent) + promised_since(failed, *other);
    EXPECT_LE(left(*absent, pressure), 100 - missed);
}

/// The primary has missed readings that its standby was handed.
struct Takeover : Budgets {
    Seat& primary = add({pressure, valve});
    Seat& standby = add({pressure, valve}, {.role = ControllerRole::standby});

    Takeover() {
        readings(200);
        repeat(50, 50ms, [&](int) {
            const Serial serial = next_serial[pressure];
            sample(pressure, std::nullopt);
            tell_only(standby, wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now}}});
        });
        readings(400);
        EXPECT_EQ(left(standby, pressure), 100);
    }
    void tell_only(Seat& seat, const wire::ToController& message) {
        Buffer bytes;
        encode_message<wire::ToController>(bytes, message);
        seat.controller.on_link_message(now, LinkId{0}, view(bytes));
    }
};

TEST_F(Takeover, ThatIsAskedForBringsTheSensorsMissesAtOnce) {
    ASSERT_LE(left(primary, pressure), 62);
    standby.controller.take_over(valve);
    run_for(1ms);
    ASSERT_TRUE(standby.controller.status(valve).in_charge);
    EXPECT_EQ(left(standby, pressure), left(primary, pressure));
}

TEST_F(Takeover, BringsThemBeforeTheDeadPrimaryIsFoundGone) {
    primary.running = false;
    for (int i = 0; i < 20 && !standby.controller.status(valve).in_charge; ++i) readings(1);
    ASSERT_TRUE(standby.controller.status(valve).in_charge);
    EXPECT_EQ(left(standby, pressure), left(primary, pressure));
}

TEST_F(Takeover, BringsAnOutageThatThePrimaryDidNotLiveToCount) {
    standby.controller.close(pressure);
    readings(10);
    standby.controller.open(pressure);
    readings(10);
    readings(36, std::nullopt);
    primary.running = false;
    readings(20);
    EXPECT_LE(left(standby, pressure), left(primary, pressure) - 36);
}

TEST_F(Takeover, ChargesAnOutageOnlyUntilThePrimaryIsBackWithItsOwnCount) {
    standby.controller.close(pressure);
    readings(10);
    standby.controller.open(pressure);
    readings(10);
    const int before = left(primary, pressure);
    standby.running = false;
    readings(15);
    primary.unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    readings(2, std::nullopt);
    standby.running = true;
    readings(40);
    ASSERT_LE(left(standby, pressure), before - 15);
    primary.unheard_by = {};
    readings(40);
    EXPECT_EQ(left(standby, pressure), before - 2);
}

/// A primary goes away for 5 s, and its standby takes the valve.
struct LostPrimary : Absence {
    LostPrimary() {
        absent = &add({pressure, valve});
        other = &add({pressure, valve}, {.role = ControllerRole::standby});
        readings(200);
    }
    /// Returns the readings that were sent before the takeover.
    int stay_away() {
        int sent = 0;
        for (; sent < 20 && !other->controller.status(valve).in_charge; ++sent) readings(1);
        readings(100);
        return sent;
    }
};

TEST_F(LostPrimary, ThatWasCutOffHandsOnItsMissesAsItReturns) {
    absent->deaf_to = absent->unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    stay_away();
    come_back();
    readings(100);
    ASSERT_LE(left(*absent, pressure), 90);
    EXPECT_EQ(left(*other, pressure), left(*absent, pressure));
}

TEST_F(LostPrimary, ThatWasFrozenHandsOnOnlyThoseFromBeforeTheTakeover) {
    absent->running = false;
    const int missed = stay_away();
    absent->running = true;
    readings(100);
    ASSERT_LE(left(*absent, pressure), 62);
    EXPECT_LE(left(*other, pressure), 100 - missed);
    EXPECT_GE(left(*other, pressure), 100 - missed - 2);
}

TEST_F(LostPrimary, KnownIssueHandsOnNoneOfItsMissesWhileItIsCutOff) {
    absent->deaf_to = absent->unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    const int missed = stay_away();
    expect_known_issue(left(*other, pressure), {.right = testing::Le(100 - missed), .at_worst = testing::Le(100)});
}

/// Two controllers have had the sensor admitted, and the second sees no more of it for a while.
struct OneLooksAway : Budgets {
    Seat& first = add({pressure});
    Seat& second = add({pressure});

    OneLooksAway() { readings(200); }
    /// Returns what is left of the first's budget.
    int outage() {
        readings(50, std::nullopt);
        readings(200);
        EXPECT_LE(left(first, pressure), 60);
        return left(first, pressure);
    }
    /// Every controller saves when a gateway returns.
    void restart_gateway() {
        gateways[2].running = false;
        readings(40);
        gateways[2].running = true;
        readings(20);
    }
    int left_to_a_new_controller() {
        const Seat& next = add({pressure});
        readings(20);
        return left(next, pressure);
    }
};

TEST_F(OneLooksAway, OneThatHasClosedItDoesNotAgeTheOthersMisses) {
    second.controller.close(pressure);
    readings(2000);
    const int after_outage = outage();
    restart_gateway();
    EXPECT_EQ(left(first, pressure), after_outage);
    EXPECT_EQ(left_to_a_new_controller(), after_outage);
}

TEST_F(OneLooksAway, NorAcrossARestartOfTheSensor) {
    second.controller.close(pressure);
    readings(20);
    restart_sensor();
    readings(4100);
    const int after_outage = outage();
    restart_gateway();
    EXPECT_EQ(left(first, pressure), after_outage);
    EXPECT_EQ(left_to_a_new_controller(), after_outage);
    readings(1800);
    restart_gateway();
    EXPECT_EQ(left(first, pressure), 100);
}

TEST_F(OneLooksAway, NorDoesOneThatReturnsAndSavesBeforeItsNextReading) {
    second.deaf_to = second.unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    readings(2000);
    const int after_outage = outage();
    second.deaf_to = second.unheard_by = {};
    for (std::uint16_t link = 0; link < gateway_count; ++link) {
        second.controller.on_link_down(now, LinkId{link});
        second.controller.on_link_up(now, LinkId{link}, {.gateway = Address{link}});
    }
    run_for(800ms);
    EXPECT_EQ(left(first, pressure), after_outage);
    readings(20);
    EXPECT_EQ(left(first, pressure), after_outage);
    EXPECT_EQ(left(second, pressure), after_outage);
}

TEST_F(OneLooksAway, OneThatOpensItAgainHasTheMissesOfTheOthersTurn) {
    second.controller.close(pressure);
    readings(20);
    const int after_outage = outage();
    first.controller.close(pressure);
    readings(20);
    second.controller.open(pressure);
    readings(200);
    EXPECT_EQ(left(second, pressure), after_outage);
}

TEST_F(OneLooksAway, AndThoseThatTheOtherDidNotLiveToCount) {
    second.controller.close(pressure);
    readings(20);
    readings(36, std::nullopt);
    first.running = false;
    readings(100);
    second.controller.open(pressure);
    readings(200);
    EXPECT_LE(left(second, pressure), 100 - 36);
}

// A gateway keeps the last checkpoint of an observer that has ended, and gives it again at each link.
TEST_F(Budgets, AnOldCheckpointBringsNoAgedMissBackAfterARestartOfTheSensor) {
    Seat& first = add({pressure});
    readings(200);
    readings(50, std::nullopt);
    readings(200);
    first.controller.close(pressure);
    readings(20);
    first.running = false;
    const wire::Checkpoint old = checkpoints[pressure];
    Seat& second = add({pressure}, {.role = ControllerRole::observer});
    readings(2000);
    ASSERT_EQ(left(second, pressure), 100);
    restart_sensor();
    readings(20);
    const int before = left(second, pressure);
    tell(wire::Checkpoints{{old, old}});
    readings(1);
    EXPECT_EQ(left(second, pressure), before);
}

TEST_F(Budgets, WhatAStandbySleepsThroughCostsThePrimaryNothing) {
    Seat& primary = add({pressure, valve});
    Seat& standby = add({pressure, valve}, {.role = ControllerRole::standby});
    for (int pause = 0; pause < 3; ++pause) {
        standby.running = true;
        readings(200);
        standby.running = false;
        readings(100);
    }
    for (FakeGateway& gateway : gateways) gateway.running = false;
    run_for(2s);
    for (FakeGateway& gateway : gateways) gateway.running = true;
    run_for(1s);
    readings(100);
    ASSERT_LE(left(standby, pressure), 62);
    EXPECT_EQ(left(primary, pressure), 100);
}

/// The sensor is cut off for 6 s, and its controller is stopped after the mark.
struct StopInAnOutage : Budgets {
    Seat& first = add({pressure});

    void stop_first() {
        ASSERT_EQ(first.state(pressure), FlowState::degraded);
        first.running = false;
        see_stop({1});
    }
    void calm(int count, std::optional<Duration> delay = 10ms) {
        repeat(count, 1s, [&](int) { sample(pressure, delay); });
    }
};

TEST_F(StopInAnOutage, AnAlarmThatBeganInItIsCharged) {
    calm(10);
    readings(80, std::nullopt);
    stop_first();
    Seat& second = add({pressure});
    readings(40, std::nullopt);
    readings(100);
    EXPECT_LE(left(second, pressure), 100 - 20);
}

TEST_F(StopInAnOutage, NoMoreIsChargedThanTheSensorHasSent) {
    calm(10);
    calm(4, std::nullopt);
    stop_first();
    Seat& second = add({pressure});
    calm(3, std::nullopt);
    calm(1);
    EXPECT_EQ(left(second, pressure), 100 - 8);
}

TEST_F(StopInAnOutage, ASensorThatKeptItsPeriodIsChargedAtThat) {
    calm(10);
    calm(4, std::nullopt);
    stop_first();
    Seat& second = add({pressure});
    calm(60, std::nullopt);
    calm(1);
    report();
    run_for(1ms);
    EXPECT_EQ(left(second, pressure), 100 - 2);
}

TEST_F(StopInAnOutage, AStandbyThatWasStillPendingAnswersForIt) {
    readings(200);
    Seat& standby = add({pressure}, {.role = ControllerRole::standby});
    readings(24);
    readings(80, std::nullopt);
    stop_first();
    readings(40, std::nullopt);
    readings(200);
    EXPECT_LE(left(standby, pressure), 100 - 39);
}

TEST_F(StopInAnOutage, AStandbyThatStartedInItAnswersForIt) {
    readings(200);
    readings(20, std::nullopt);
    Seat& standby = add({pressure}, {.role = ControllerRole::standby});
    readings(60, std::nullopt);
    stop_first();
    readings(40, std::nullopt);
    readings(200);
    EXPECT_LE(left(standby, pressure), 100 - 39);
}

TEST_F(StopInAnOutage, AStandbyThatHadClosedTheFlowAnswersForIt) {
    Seat& standby = add({pressure}, {.role = ControllerRole::standby});
    readings(200);
    standby.controller.close(pressure);
    readings(10);
    standby.controller.open(pressure);
    readings(10);
    readings(80, std::nullopt);
    stop_first();
    readings(40, std::nullopt);
    readings(200);
    EXPECT_LE(left(standby, pressure), 100 - 39);
}

TEST_F(Budgets, ASensorThatKeepsAnOlderAndShorterPeriodIsNotRefundedItsMisses) {
    own_period = 50ms;
    Seat& seat = add({pressure});
    readings(200);
    readings(60, std::nullopt);
    readings(10);
    report();
    run_for(1ms);
    EXPECT_LE(left(seat, pressure), 100 - 39);
}

/// Just after a heartbeat, a reading is due, an alarm begins and the sensor restarts. Each sends a reading at once, and
/// all are lost.
struct TwoAtOnce : Budgets {
    int promised_misses(double q, Duration min_period) {
        directory.flows[number(pressure)].spec.q = q;
        directory.flows[number(pressure)].spec.min_period = min_period;
        Seat& seat = add({pressure});
        repeat(100, 100ms, [&](int i) { i % 10 == 0 ? sample(pressure) : prove(pressure); });
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
        prove(pressure);
        run_for(1us);
        int missed = 2;
        for (; seat.state(pressure) == FlowState::admitted; run_for(min_period * 15 / 16)) ++missed;
        return missed;
    }
};

TEST_F(TwoAtOnce, StayWithinASmallBudget) { EXPECT_LE(promised_misses(0.99, 50ms), 20); }

TEST_F(TwoAtOnce, LimitOverdrawTheSmallestBudget) {
    const int missed = promised_misses(0.999, 250ms);
    expect_known_issue(missed, {.right = testing::Le(2), .at_worst = testing::Le(3)});
}

TEST_F(Budgets, AControllerWhoseLinksCloseRisksNoMoreThanItsSuccessorCharges) {
    Seat& first = add({valve});
    admit(first, valve);
    commands(first, 400);
    for (std::uint16_t link = 0; link < gateway_count; ++link) first.controller.on_link_down(now, LinkId{link});
    const int missed = promised_until_marked(first, 100ms);
    first.running = false;
    see_stop({1});
    Seat& second = add({valve});
    run_for(2s);
    EXPECT_LE(left(second, valve), 20 - missed);
}

TEST_F(Budgets, AControllerThatIsHeardButCannotSaveIsNotSeenToStop) {
    Seat& first = add({valve});
    admit(first, valve);
    commands(first, 400);
    first.deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
    valve_alive = false;
    const int missed = promised_until_marked(first, 100ms);
    run_for(2s);
    first.running = false;
    for (FakeGateway& gateway : gateways) {
        if (!gateway.told_withheld) gateway.saw_stop = {1};
    }
    Seat& second = add({valve});
    run_for(2s);
    EXPECT_LE(left(second, valve), 20 - missed);
}

TEST_F(Budgets, WithOneGatewayOfFourOffTheRestartOfAnotherMarksNoValve) {
    directory.devices.push_back({"GW-4", Address{6}, Role::gateway});
    receipt_delay = [] { return 230ms; };
    Seat& seat = add({valve});
    admit(seat, valve);
    commands(seat, 400);
    seat.controller.on_link_down(now, LinkId{2});
    commands(seat, 1);
    seat.controller.on_link_up(now, LinkId{2}, {.gateway = Address{2}});
    commands(seat, 10);
    EXPECT_TRUE(seat.marks(valve).empty());
}

TEST_F(Budgets, WithOneGatewayOfThreeOffTheRestartOfAnotherMarksNoValve) {
    receipt_delay = [] { return 230ms; };
    Seat& seat = add({valve});
    gateways[1].running = false;
    seat.controller.on_link_down(now, LinkId{1});
    admit(seat, valve);
    commands(seat, 400);
    ASSERT_TRUE(seat.marks(valve).empty());
    seat.controller.on_link_down(now, LinkId{2});
    commands(seat, 1);
    seat.controller.on_link_up(now, LinkId{2}, {.gateway = Address{2}});
    commands(seat, 10);
    EXPECT_TRUE(seat.marks(valve).empty());
}

TEST_F(Budgets, AnAlarmThatBeginsAsItsControllerIsCutOffStaysWithinTheCharge) {
    directory.flows[number(valve)].spec.min_period = 20ms;
    Seat& first = add({valve});
    admit(first, valve);
    commands(first, 400, 250ms);
    first.unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
    const int missed = promised_until_marked(first, 20ms);
    first.running = false;
    Seat& second = add({valve});
    run_for(2s);
    EXPECT_LE(left(second, valve), 20 - missed);
}

TEST_F(Budgets, AControllerWithAMinorityOfTheGatewaysCommandsButPromisesNothing) {
    Seat& seat = add({pressure, valve});
    while (!seat.controller.status(valve).in_charge) run_for(1ms);
    gateways[1].running = gateways[2].running = false;
    repeat(200, 250ms, [&](int) {
        sample(pressure);
        command(seat);
    });
    EXPECT_EQ(seat.results.back().outcome, CommandOutcome::confirmed);
    EXPECT_EQ(seat.readings.size(), 200);
    for (const FlowId flow : {pressure, valve}) {
        EXPECT_EQ(seat.state(flow), FlowState::refused);
        EXPECT_THAT(seat.controller.status(flow).reason, testing::HasSubstr("bring back GW-2 or GW-3"));
    }
}

// Its successor can't know that the answers never came.
TEST_F(Budgets, AnEscrowThatCouldNotBeWithdrawnIsChargedThoughNothingWasPromised) {
    Seat& first = add({pressure});
    for (int i = 0; i < 200 && !checkpoints.contains(pressure); ++i) {
        if (i == 78) first.deaf_to = {LinkId{1}, LinkId{2}};
        readings(1);
    }
    first.unheard_by = first.deaf_to;
    readings(40);
    ASSERT_EQ(first.state(pressure), FlowState::pending);
    first.running = false;
    Seat& second = add({pressure});
    readings(20);
    EXPECT_EQ(left(second, pressure), 100 - 41);
}

TEST_F(Budgets, AControllerWhoseAnswersTakeHalfASecondPromises) {
    directory.flows[number(pressure)].spec.deadline = 2s;
    wire_lag = 500ms;
    Seat& seat = add({pressure});
    repeat(200, 250ms, [&](int) { sample(pressure); });
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    EXPECT_TRUE(seat.marks(pressure).empty());
}

TEST_F(Budgets, KnownIssueAControllerWhoseAnswersTakeOverASecondPromisesNothing) {
    directory.flows[number(pressure)].spec.deadline = 5s;
    wire_lag = 1200ms;
    Seat& seat = add({pressure});
    repeat(400, 250ms, [&](int) { sample(pressure); });
    expect_known_issue(seat.state(pressure), {.right = FlowState::admitted, .at_worst = FlowState::refused});
}

/// The parameter is the controller's round trip to the gateways, in ms.
struct Distant : Budgets, testing::WithParamInterface<int> {
    Distant() {
        for (FlowEntry& flow : directory.flows) flow.spec.deadline = 2s;
        wire_lag = 1ms * GetParam();
    }
};

TEST_P(Distant, AControllerPromisesSlowSensors) {
    Seat& seat = add({pressure, level});
    repeat(100, 1s, [&](int i) {
        sample(pressure);
        i % 4 == 0 ? sample(level) : prove(level);
    });
    for (const FlowId flow : {pressure, level}) {
        EXPECT_EQ(seat.state(flow), FlowState::admitted) << seat.controller.status(flow).reason;
        EXPECT_TRUE(seat.marks(flow).empty()) << seat.marks(flow).at(0).reason;
    }
}

TEST_P(Distant, AControllerTakesAndPromisesAValve) {
    Seat& seat = add({valve});
    commands(seat, 400, 250ms);
    EXPECT_EQ(seat.results.back().outcome, CommandOutcome::confirmed);
    EXPECT_EQ(seat.state(valve), FlowState::admitted) << seat.controller.status(valve).reason;
    EXPECT_TRUE(seat.marks(valve).empty()) << seat.marks(valve).at(0).reason;
}

TEST_P(Distant, AStandbyLeavesTheValveAloneThroughItsOwnPausesAndDeafness) {
    Seat& primary = add({valve});
    run_for(3s);
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    run_for(5s);
    for (Duration away = 100ms; away < 2s; away += 100ms) {
        standby.running = false;
        run_for(away);
        standby.running = true;
        run_for(3s);
        standby.deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
        run_for(away);
        standby.deaf_to.clear();
        run_for(3s);
        ASSERT_TRUE(primary.controller.status(valve).in_charge) << to_ms(away);
    }
}

TEST_P(Distant, ControllersTakeAValveInTurn) {
    std::vector<Seat*> seats{&add({valve})};
    for (int standby = 0; standby < 2; ++standby) seats.push_back(&add({valve}, {.role = ControllerRole::standby}));
    const auto in_charge = [](const Seat* seat) { return seat->running && seat->controller.status(valve).in_charge; };
    for (int death = 0; death < 2; ++death) {
        repeat(800, 10ms, [&](int) { ASSERT_LE(std::ranges::count_if(seats, in_charge), 1) << death; });
        const auto holder = std::ranges::find_if(seats, in_charge);
        ASSERT_NE(holder, seats.end());
        (*holder)->running = false;
    }
}

INSTANTIATE_TEST_SUITE_P(RoundTripMs, Distant, testing::Values(500, 600, 700, 800));

TEST_F(Budgets, KnownIssueAControllerWhoseAnswersTakeNearlyASecondMarksASlowSensor) {
    directory.flows[number(pressure)].spec.deadline = 2s;
    wire_lag = 900ms;
    Seat& seat = add({pressure});
    repeat(100, 1s, [&](int) { sample(pressure); });
    ASSERT_GE(seat.readings.size(), 95);
    expect_known_issue(seat.marks(pressure).size(), {.right = testing::Eq(0), .at_worst = testing::Le(25)});
}

TEST_F(Budgets, OneLostGatewayOfThreeKeepsNoFlowOut) {
    gateways[2].running = false;
    Seat& seat = add({pressure, valve});
    admit(seat, valve);
    admit(seat, pressure);
    EXPECT_EQ(left(seat, valve), 20);
    EXPECT_EQ(left(seat, pressure), 100);
}

TEST_F(Budgets, ThoseOfAReplacedTransmitterAreSavedThoughItsSerialsAreLower) {
    next_serial[pressure] = 9 * serial_block;
    Seat& first = add({pressure});
    readings(200);
    ++directory.version;
    ++directory.devices[number(pressure_device)].hardware;
    tell(wire::DirectoryUpdate{directory});
    next_serial[pressure] = serial_block;
    readings(400);
    ASSERT_EQ(first.state(pressure), FlowState::admitted);
    readings(60, std::nullopt);
    readings(20);
    const int before = left(first, pressure);
    ASSERT_LE(before, 62);
    first.running = false;
    see_stop({1});
    Seat& second = add({pressure});
    readings(20);
    EXPECT_LE(left(second, pressure), before);
}

TEST_F(Budgets, OutlastARestartWhileTheirFlowsAreOffTheList) {
    Seat& first = add({pressure, valve});
    admit(first, valve);
    readings(200);
    readings(60, std::nullopt);
    valve_alive = false;
    promised_until_marked(first, 100ms);
    readings(100);
    first.running = false;
    const Directory with_them = directory;
    directory.flows.erase(directory.flows.begin(), directory.flows.begin() + 2);
    Seat& second = add({});
    run_for(1s);
    directory = with_them;
    ++directory.version;
    tell(wire::DirectoryUpdate{directory});
    run_for(1s);
    for (const FlowId flow : {pressure, valve}) {
        ASSERT_LT(left(first, flow), first.controller.status(flow).budget);
        EXPECT_LE(left(second, flow), left(first, flow));
    }
}

TEST_F(Budgets, ClosingAndOpeningASensorCostsNoMiss) {
    directory.flows[number(pressure)].spec.period = 50ms;
    Seat& seat = add({pressure});
    for (int i = 0; i < 8; ++i) {
        readings(120);
        ASSERT_EQ(seat.state(pressure), FlowState::admitted);
        seat.controller.close(pressure);
        readings(20);
        seat.controller.open(pressure);
    }
    readings(20);
    EXPECT_EQ(left(seat, pressure), 100);
}

TEST_F(Budgets, AReadingThatIsLostJustBeforeAClosingIsAMiss) {
    directory.flows[number(pressure)].spec.period = 50ms;
    Seat& seat = add({pressure});
    readings(200);
    readings(1, std::nullopt);
    run_for(1ms);
    seat.controller.close(pressure);
    run_for(1ms);
    readings(20);
    EXPECT_EQ(left(seat, pressure), 99);
}

TEST_F(Budgets, APrimaryThatIsRestartedAtOnceLeavesTheValveToTheStandby) {
    Seat* holder = &add({valve});
    run_for(1s);
    Seat* standby = &add({valve}, {.role = ControllerRole::standby});
    for (int i = 0; i < 40; ++i) {
        run_for(3s + 7ms * i);
        holder->running = false;
        Seat& restarted = add({valve});
        for (int step = 0; step < 2000; ++step) {
            run_for(1ms);
            ASSERT_FALSE(restarted.controller.status(valve).in_charge) << i;
        }
        ASSERT_TRUE(standby->controller.status(valve).in_charge) << i;
        holder = std::exchange(standby, &restarted);
    }
}

TEST_F(Budgets, APrimaryThatIsRestartedAtOnceMakesNoTwoStandbysTakeTheValve) {
    std::vector<Seat*> seats{&add({valve}, {.instance = 100})};
    run_for(1s);
    for (const std::uint64_t instance : {101, 102}) seats.push_back(&add({valve}, {.instance = instance}));
    const auto in_charge = [](const Seat* seat) { return seat->controller.status(valve).in_charge; };
    for (int i = 0; i < 20; ++i) {
        run_for(3s + 7ms * i);
        Seat*& holder = *std::ranges::find_if(seats, in_charge);
        holder->running = false;
        holder = &add({valve}, {.instance = static_cast<std::uint64_t>(99 - i)});
        wire_lag = 5ms;
        for (int step = 0; step < 1200; ++step) {
            run_for(1ms);
            ASSERT_LE(std::ranges::count_if(seats, in_charge), 1) << i;
        }
        ASSERT_EQ(std::ranges::count_if(seats, in_charge), 1) << i;
    }
}

TEST_F(Budgets, OfTwoStandbysOnlyOneTakesTheValve) {
    Seat& primary = add({valve});
    run_for(37ms);
    Seat& first = add({valve}, {.role = ControllerRole::standby});
    run_for(37ms);
    Seat& second = add({valve}, {.role = ControllerRole::standby});
    run_for(5s);
    primary.running = false;
    repeat(1000, 1ms, [&](int) {
        ASSERT_FALSE(first.controller.status(valve).in_charge && second.controller.status(valve).in_charge);
    });
    EXPECT_TRUE(first.controller.status(valve).in_charge || second.controller.status(valve).in_charge);
}

TEST_F(Budgets, AStandbyLeavesAValveToAPrimaryThatOpensItAtTheSameMoment) {
    Seat& primary = add({}, {.instance = 100});
    Seat& standby = add({}, {.role = ControllerRole::standby, .instance = 101});
    wire_lag = 5ms;
    run_for(5s);
    for (Seat* seat : {&standby, &primary}) seat->controller.open(valve);
    repeat(1000, 1ms, [&](int) { ASSERT_FALSE(standby.controller.status(valve).in_charge); });
    EXPECT_TRUE(primary.controller.status(valve).in_charge);

    for (Seat* seat : {&standby, &primary}) seat->controller.close(valve);
    run_for(2s);
    standby.controller.open(valve);
    run_for(200ms);
    EXPECT_TRUE(standby.controller.status(valve).in_charge);
}

/// A path that fails for 2.5 s whenever its flow is admitted.
struct Relapses : Budgets {
    /// How long the flow stayed admitted into the failure.
    Duration fail_once(Seat& seat) {
        for (int i = 0; i < 4000 && seat.state(pressure) != FlowState::admitted; ++i) readings(1);
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
        const Instant failed = now;
        readings(50, std::nullopt);
        return seat.marks(pressure).back().since - failed;
    }
};

TEST_F(Relapses, ARestartGivesNoMoreFreeMarks) {
    directory.flows[number(pressure)].spec.period = 50ms;
    directory.flows[number(pressure)].spec.q = 0.8;
    Seat& first = add({pressure});
    for (int mark = 0; mark < 3; ++mark) ASSERT_GT(fail_once(first), 1800ms);
    readings(10);
    first.running = false;
    Seat& second = add({pressure});
    EXPECT_LT(fail_once(second), 1s);
}

TEST_F(Relapses, ASenderWhosePaceWandersIsGivenNoMoreFreeMarks) {
    FlowSpec& spec = directory.flows[number(pressure)].spec;
    spec.period = 60ms;
    spec.min_period = 40ms;
    spec.q = 0.8;
    Seat& seat = add({pressure});
    for (int mark = 0; mark < 3; ++mark) ASSERT_GT(fail_once(seat), 1800ms);
    for (const Duration gap : {42ms, 58ms}) repeat(8, gap, [&](int) { sample(pressure); });
    EXPECT_LT(fail_once(seat), 1s);
}

// No promised reading is on time, and 13 misses running have a chance under 10^-9.
TEST_F(Relapses, LimitAPathThatFailsOnlyWhenPromisedIsReadmittedAfterEachLull) {
    directory.flows[number(pressure)].spec.period = 50ms;
    directory.flows[number(pressure)].spec.q = 0.8;
    Seat& seat = add({pressure});
    for (int mark = 0; mark < 3; ++mark) fail_once(seat);
    const std::int64_t missed = fail_once(seat) / 50ms + fail_once(seat) / 50ms;
    expect_known_issue(missed, {.right = testing::Lt(13), .at_worst = testing::Le(26)});
}

TEST(Pace, JitterAboutThreeQuartersOfThePeriodIsNoChange) {
    const FlowSpec spec{.period = 200ms, .min_period = 150ms};
    control::Pace pace(spec);
    Instant sent{1s};
    int changes = 0;
    for (int i = 0; i < 400; ++i) changes += pace.follow(sent += i / 5 % 2 == 0 ? 148ms : 152ms, 1) ? 1 : 0;
    EXPECT_EQ(changes, 1);
    for (int i = 0; i < 5; ++i) changes += pace.follow(sent += 200ms, 1) ? 1 : 0;
    EXPECT_EQ(changes, 2);
}

// As the last release wrote them. Controller 7 had misses 5, 9 and 300 messages ago, and up to 4 more unsaved, or 2 if
// it stopped. It had promised 200 messages of which 3 missed.
TEST_F(Budgets, OfFormat4StillOpen) {
    // It wrote in the place of a primary that had left 11 open.
    checkpoints[pressure] = {pressure, 500, {4, 7, 3, 3, 0xac, 0x02, 9, 5, 4, 2, 0, 0, 11, 0xc8, 0x01, 3, 0, 0}};
    // Controller 8 had 2 misses and up to 6 more, 10 commands before.
    checkpoints[valve] = {valve, Serial{1} << 44, {4, 7, 3, 3, 0xac, 0x02, 9,  5, 4,    2,    0, 1, 8,
                                                   1, 2, 1, 0, 6,    2,    10, 0, 0xc8, 0x01, 3, 0, 0}};
    const Seat& seat = add({pressure, valve});
    run_for(2s);
    EXPECT_EQ(left(seat, pressure), 100 - 3 - 11);
    EXPECT_EQ(left(seat, valve), 20 - 3 - 4 - 2 - 6);
    see_stop({7, 8});
    run_for(200ms);
    EXPECT_EQ(left(seat, valve), 20 - 3 - 2 - 2 - 2);
}

// Their ages are rough, so the gaps between them may have been far shorter than they can have been long.
TEST_F(Budgets, ASensorWhoseLastReadingsShowedAnExcessKeepsItsWindow) {
    directory.flows[number(pressure)].spec.min_period = 1s;
    directory.flows[number(pressure)].spec.q = 0.99;
    Seat& seat = add({pressure});
    admit(seat, pressure);
    repeat(3, 30ms, [&](int) {
        const Serial serial = next_serial[pressure]++;
        tell(wire::Evidence{.arrivals = {{pressure, serial, payload_of(serial), now - 25ms, 50ms}}});
    });
    int missed = 0;
    repeat(100, 30ms, [&](int) { missed += seat.state(pressure) == FlowState::admitted ? 1 : 0; });
    EXPECT_LE(missed, 20);
    EXPECT_EQ(seat.marks(pressure).at(0).cause, Cause::over_rate);
}

TEST_F(Budgets, LimitASensorOverItsRateOverdrawsItsWindowWhileItCannotBeHeard) {
    Seat& seat = add({pressure});
    readings(200);
    int missed = 0;
    for (; seat.state(pressure) == FlowState::admitted; ++missed) {
        sample(pressure, std::nullopt);
        run_for(10ms);
    }
    expect_known_issue(missed, {.right = testing::Le(100), .at_worst = testing::Le(200)});
}

/// A sensor with a period of a minute restarts ten times in five, and samples as it starts.
struct RestartingSensor : Budgets {
    int left_after_restarts(int lost_at_first) {
        directory.flows[number(pressure)].spec.period = 60s;
        Seat& seat = add({pressure});
        for (int life = 1; life <= 10; ++life) {
            next_serial[pressure] = life * serial_block;
            sample(pressure, life > lost_at_first ? std::optional<Duration>(10ms) : std::nullopt);
            run_for(100ms);
            repeat(50, 500ms, [&](int) { report(); });
            run_for(4s);
        }
        EXPECT_FALSE(seat.marks(pressure).empty());
        return left(seat, pressure);
    }
};

TEST_F(RestartingSensor, IsNotTakenToBeInAlarm) { EXPECT_GE(left_after_restarts(0), 80); }

TEST_F(RestartingSensor, NorIfItsFirstReadingsAreLost) { EXPECT_GE(left_after_restarts(5), 80); }

/// The sensor's own `period` is 50 ms. It sends at that pace only as an outage begins.
struct OlderPeriod : Budgets {
    int left_after_outage(Duration then_quiet_for) {
        own_period = 50ms;
        Seat& seat = add({pressure});
        admit(seat, pressure);
        sample(pressure);
        run_for(50ms);
        readings(60, std::nullopt);
        run_for(then_quiet_for);
        readings(1);
        run_for(200ms);
        EXPECT_LE(left(seat, pressure), 100 - 39);
        report();
        run_for(1ms);
        return left(seat, pressure);
    }
};

TEST_F(OlderPeriod, ThatShowsOnlyInAnOutageIsNotRefunded) { EXPECT_LE(left_after_outage(0s), 100 - 39); }

TEST_F(OlderPeriod, NorIfTheSensorThenSendsNothingForAsManyPeriods) { EXPECT_LE(left_after_outage(60s), 100 - 39); }

TEST_F(Budgets, LimitAControllerThatStallsTellsItsApplicationNothing) {
    directory.flows[number(pressure)].spec.q = 0.99;
    Seat& seat = add({pressure});
    readings(200);
    ASSERT_EQ(seat.statuses.back().state, FlowState::admitted);
    const std::size_t handed_over = seat.readings.size();
    seat.running = false;
    readings(34);
    ASSERT_EQ(seat.statuses.back().state, FlowState::admitted);
    seat.running = true;
    run_for(1ms);
    const std::size_t missed = 34 - (seat.readings.size() - handed_over);
    expect_known_issue(missed, {.right = testing::Le(20), .at_worst = testing::Le(32)});
}

TEST_F(Budgets, KnownIssueDisksThatAllGoBackInTimeRefillABudget) {
    Seat& first = add({pressure});
    readings(200);
    const auto backup = checkpoints;
    readings(60, std::nullopt);
    readings(200);
    first.running = false;
    see_stop({1});
    checkpoints = backup;
    Seat& second = add({pressure});
    readings(20);
    expect_known_issue(left(second, pressure),
                       {.right = testing::Le(left(first, pressure)), .at_worst = testing::Le(100)});
}

TEST_F(Budgets, AnAlarmThatBeginsUnheardInAControllersLastPeriodIsCharged) {
    Seat& first = add({pressure});
    admit(first, pressure);
    sample(pressure);
    run_for(50ms);
    readings(18, std::nullopt);
    ASSERT_EQ(first.state(pressure), FlowState::admitted);
    first.running = false;
    Seat& second = add({pressure});
    readings(20);
    EXPECT_LE(left(second, pressure), 100 - 18);
}

/// A calm sensor at 250 ms. The gateways see no controller stop.
struct CalmAcrossRestarts : Budgets {
    CalmAcrossRestarts() { directory.flows[number(pressure)].spec.period = 250ms; }

    void calm(int seconds) {
        repeat(4 * seconds, 250ms, [&](int) { sample(pressure); });
    }
    Seat& start() {
        Seat& seat = add({pressure});
        calm(20);
        EXPECT_EQ(seat.state(pressure), FlowState::admitted);
        return seat;
    }
    void wind_up(Seat& seat) {
        seat.controller.advance(now);
        seat.controller.wind_up(now + 1s);
        for (int i = 0; i < 200 && !seat.controller.history_kept(); ++i) run_for(10ms);
    }
    /// The sensor sends more than any escrow before the next controller starts.
    Seat& succeed(Seat& seat) {
        seat.running = false;
        calm(15);
        return start();
    }
};

TEST_F(CalmAcrossRestarts, APlannedExitIsNotChargedForAnAlarm) {
    Seat* seat = &start();
    for (int restarts = 1; restarts <= 4; ++restarts) {
        wind_up(*seat);
        seat = &succeed(*seat);
        EXPECT_GE(left(*seat, pressure), 100 - 9 * restarts);
    }
}

TEST_F(CalmAcrossRestarts, PlannedExitsBetweenReadingsCostNothing) {
    directory.flows[number(pressure)].spec.q = 0.99;
    Seat* seat = &start();
    for (int restarts = 1; restarts <= 4; ++restarts) {
        sample(pressure);
        run_for(200ms);
        wind_up(*seat);
        seat->running = false;
        run_for(250ms);
        calm(15);
        seat = &add({pressure});
        calm(5);
        report();
        calm(10);
        ASSERT_EQ(seat->state(pressure), FlowState::admitted) << restarts;
        EXPECT_EQ(left(*seat, pressure), 20);
    }
}

TEST_F(CalmAcrossRestarts, ReadingsThatWereLostBeforeAPlannedExitAreCharged) {
    Seat& first = start();
    repeat(5, 250ms, [&](int) { sample(pressure, std::nullopt); });
    wind_up(first);
    Seat& second = succeed(first);
    report();
    calm(1);
    EXPECT_THAT(left(second, pressure), testing::AllOf(testing::Ge(100 - 7), testing::Le(100 - 5)));
}

TEST_F(CalmAcrossRestarts, AnAlarmThatBeganUnheardBeforeAPlannedExitIsCharged) {
    Seat& first = start();
    readings(7, std::nullopt);
    wind_up(first);
    EXPECT_LE(left(succeed(first), pressure), 100 - 12);
}

TEST_F(CalmAcrossRestarts, AControllerThatRunsOnAfterWindingUpAnswersForAlarmsAgain) {
    Seat& first = start();
    wind_up(first);
    calm(5);
    EXPECT_EQ(left(succeed(first), pressure), 100 - 41);
}

TEST_F(CalmAcrossRestarts, AReportRefundsAnAlarmAfterTheAdmission) {
    Seat& second = succeed(start());
    ASSERT_EQ(left(second, pressure), 100 - 41);
    report();
    calm(1);
    EXPECT_EQ(left(second, pressure), 100 - 9);
    wind_up(second);
    EXPECT_EQ(left(succeed(second), pressure), 100 - 9 - 7);
}

TEST_F(CalmAcrossRestarts, AReportRefundsAnAlarmAndKeepsAMissOfTheNewController) {
    Seat& second = succeed(start());
    sample(pressure, std::nullopt);
    run_for(250ms);
    calm(5);
    report();
    calm(1);
    EXPECT_EQ(left(second, pressure), 100 - 10);
}

TEST_F(CalmAcrossRestarts, AReportRefundsTheAlarmsOfTwoDeaths) {
    succeed(start()).running = false;
    calm(15);
    Seat& third = add({pressure});
    calm(20);
    ASSERT_NE(third.state(pressure), FlowState::admitted);
    report();
    calm(10);
    EXPECT_EQ(left(third, pressure), 100 - 2 * 9);
    EXPECT_EQ(third.state(pressure), FlowState::admitted);
}

TEST_F(CalmAcrossRestarts, APlannedExitCostsNothingIfNothingMissed) {
    Seat& first = start();
    sample(pressure);
    run_for(20ms);
    wind_up(first);
    first.running = false;
    run_for(250ms);
    Seat& second = start();
    report();
    calm(1);
    EXPECT_EQ(left(second, pressure), 100);
}

TEST_F(CalmAcrossRestarts, AReportRefundsAnAlarmToAPrimaryAndItsStandby) {
    start().running = false;
    calm(15);
    Seat& standby = add({pressure}, {.role = ControllerRole::standby});
    Seat& primary = start();
    ASSERT_EQ(left(standby, pressure), 100 - 41);
    report();
    calm(1);
    EXPECT_EQ(left(primary, pressure), 100 - 9);
    EXPECT_EQ(left(standby, pressure), 100 - 9);
}

TEST_F(Takeover, KeepsTheMissesOfAPrimaryThatRunsOnThroughAReport) {
    standby.controller.take_over(valve);
    readings(200);
    ASSERT_LE(left(standby, pressure), 62);
    report();
    readings(1);
    EXPECT_EQ(left(standby, pressure), 100 - 40);
}

/// A calm sensor whose whole budget an unheard alarm could spend.
struct CalmAndStrict : Budgets {
    CalmAndStrict() { directory.flows[number(pressure)].spec.q = 0.99; }

    void calm(int seconds) {
        repeat(4 * seconds, 250ms, [&](int i) { i % 4 == 0 ? sample(pressure) : prove(pressure); });
    }
    /// Kills the controller, and runs the next for 10 s.
    Seat& restart(Seat& first) {
        EXPECT_EQ(first.state(pressure), FlowState::admitted);
        first.running = false;
        see_stop({1});
        Seat& second = add({pressure});
        calm(10);
        return second;
    }
};

TEST_F(CalmAndStrict, IsAdmittedByTheNextControllerOnceItsReportRulesAnAlarmOut) {
    Seat& first = add({pressure});
    calm(60);
    Seat& second = restart(first);
    EXPECT_NE(second.state(pressure), FlowState::admitted);
    report();
    calm(5);
    EXPECT_EQ(second.state(pressure), FlowState::admitted);
    EXPECT_EQ(left(second, pressure), 20 - 1);
}

TEST_F(CalmAndStrict, AShortGapThatItHasReportedBeforeIsNotHeldAgainstIt) {
    Seat& first = add({pressure});
    calm(60);
    report();
    calm(30);
    Seat& second = restart(first);
    report();
    calm(5);
    EXPECT_EQ(second.state(pressure), FlowState::admitted);
}

}  // namespace
}  // namespace punctual::controller_test
