#include <gmock/gmock.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

struct Valve : testing::Test, Bench {
    Seat& primary = add({valve}, {.name = "A"});

    void SetUp() override {
        admit(primary, valve);
        primary.results.clear();
    }
    static bool in_charge(const Seat& seat) { return seat.controller.status(valve).in_charge; }
    void both_command(Seat& other, int count) {
        repeat(count, 250ms, [&](int) {
            command(primary);
            command(other);
        });
    }
};

TEST_F(Valve, ThatIsSeldomMovedIsBackSoonAfterALostCommand) {
    ++directory.version;
    directory.flows[number(valve)].spec.period = 100s;
    tell(wire::DirectoryUpdate{directory});
    valve_alive = false;
    while (primary.state(valve) == FlowState::admitted) run_for(10ms);
    command(primary);
    run_for(3s);
    EXPECT_EQ(primary.state(valve), FlowState::degraded);
    valve_alive = true;
    run_for(10s);
    EXPECT_EQ(primary.state(valve), FlowState::admitted);
}

TEST_F(Valve, ACommandThatWasIssuedBeforeTheOneAheadOfItEndsInItsOwnTime) {
    valve_alive = false;
    command(primary);
    const CommandId earlier = primary.controller.send(valve, payload_of(0), now - 50ms);
    run_for(1s + 60ms - 50ms);
    ASSERT_EQ(primary.results.size(), 1);
    EXPECT_EQ(primary.results[0].id, earlier);
}

TEST_F(Valve, EachCommandEndsOnce) {
    for (const std::optional<Duration> delay :
         std::vector<std::optional<Duration>>{30ms, 1050ms, 1070ms, std::nullopt}) {
        receipt_delay = [delay] { return delay; };
        command(primary);
        run_for(2s);
    }
    for (FakeGateway& gateway : gateways) gateway.route_cost.reset();
    run_for(4s);
    command(primary);
    run_for(2s);
    std::vector<std::string_view> outcomes;
    outcomes.reserve(primary.results.size());
    for (const CommandResult& result : primary.results) outcomes.push_back(name(result.outcome));
    EXPECT_THAT(outcomes, testing::ElementsAre("confirmed", "confirmed", "unknown", "unknown", "not_sent"));
    EXPECT_EQ(primary.controller.status(valve).cause, Cause::no_route);
}

TEST_F(Valve, ACommandSaysWhenReceiptsAreOverdueOrLongAgo) {
    run_for(1500ms);
    for (FakeGateway& gateway : gateways) gateway.commands.clear();
    repeat(8, 250ms, [&](int turn) {
        receipt_delay = [turn] { return turn == 2 ? std::nullopt : std::optional<Duration>(30ms); };
        command(primary);
    });
    std::vector<bool> in_doubt;
    for (const FakeGateway& gateway : gateways) {
        for (const wire::Command& sent : gateway.commands) in_doubt.push_back(sent.handling.in_doubt);
    }
    EXPECT_THAT(in_doubt, testing::ElementsAre(true, false, false, false, false, true, true, false));
}

TEST_F(Valve, ACommandGoesThroughTheCheapestGatewayThatAnswers) {
    command(primary);
    EXPECT_TRUE(gateways[1].commands.empty());
    EXPECT_LE(gateways[0].commands.back().expires, now + 60ms);
    EXPECT_GE(gateways[0].commands.back().expires, now + 59ms);
    gateways[0].running = false;
    run_for(300ms);
    command(primary);
    EXPECT_EQ(gateways[1].commands.size(), 1);
}

TEST_F(Valve, TheBoundAllowsForTheRoundingOfReceiptsAtEachHop) {
    command_delay = 10ms;
    receipt_uncertainty = 30ms;
    receipt_delay = [] { return 50ms; };
    const auto bound_ms = [&](std::uint8_t hops) {
        prove(valve, PathReport{.hops = hops});
        repeat(6000, 100ms, [&](int) { command(primary); });
        return to_ms(primary.controller.status(valve).bound.value());
    };
    EXPECT_NEAR(bound_ms(2), 1.11 * 22, 1.5);
    EXPECT_NEAR(bound_ms(4), 1.11 * 34, 2);
    EXPECT_NEAR(bound_ms(20), 1.11 * 40, 2);
}

TEST_F(Valve, CommandsFarOverTheDeclaredRateDoNotMissSilently) {
    FlowSpec& spec = directory.flows[number(valve)].spec;
    spec.period = spec.min_period = 20s;
    spec.q = 0.5;
    primary.running = false;
    Seat& hasty = add({valve});
    admit(hasty, valve);
    repeat(100, 50ms, [&](int) { command(hasty); });
    int sent = 0;
    receipt_delay = [&] { return ++sent % 3 == 0 ? std::optional(30ms) : std::nullopt; };
    repeat(46, 50ms, [&](int) { command(hasty); });
    EXPECT_EQ(hasty.state(valve), FlowState::degraded);
}

TEST_F(Valve, AnOutageLeavesBudgetForAnother) {
    valve_alive = false;
    repeat(50, 100ms, [&](int) { command(primary); });
    EXPECT_GE(primary.controller.status(valve).budget_left, 11);
    valve_alive = true;
    repeat(30, 100ms, [&](int) { command(primary); });
    EXPECT_EQ(primary.state(valve), FlowState::admitted);
}

TEST_F(Valve, OneWithALongDeadlineReturnsWithoutWaitingItOutForTheCommandsThatWereLost) {
    directory.flows[number(valve)].spec.deadline = 60s;
    primary.running = false;
    Seat& patient = add({valve});
    admit(patient, valve);
    repeat(60, 250ms, [&](int i) {
        valve_alive = i >= 12;
        command(patient);
    });
    EXPECT_EQ(patient.marks(valve).size(), 1);
    EXPECT_EQ(patient.state(valve), FlowState::admitted);
}

TEST_F(Valve, TheFewCommandsThatAFailoverCostsDoNotMarkIt) {
    repeat(500, 250ms, [&](int i) {
        valve_alive = i < 400 || i >= 403;
        command(primary);
    });
    EXPECT_TRUE(primary.marks(valve).empty());
}

TEST_F(Valve, OneMissAmongItsFirstCommandsDoesNotMarkIt) {
    repeat(200, 250ms, [&](int i) {
        valve_alive = i != 2;
        command(primary);
    });
    EXPECT_TRUE(primary.marks(valve).empty());
}

TEST_F(Valve, ReceiptsThatAFailoverHoldsUpDoNotMarkIt) {
    repeat(400, 250ms, [&](int) { command(primary); });
    const Instant back = now + 1300ms;
    repeat(40, 250ms, [&](int i) {
        valve_alive = i != 0;
        receipt_delay = [&] { return std::max<Duration>(back - now, 30ms); };
        command(primary);
    });
    EXPECT_TRUE(primary.marks(valve).empty());
}

TEST_F(Valve, SlowReceiptsForCommandsOfTheTrialDoNotMarkItAgain) {
    valve_alive = false;
    while (primary.state(valve) == FlowState::admitted) run_for(10ms);
    valve_alive = true;
    run_for(1350ms);
    // The mark ends between the seventh command and the eighth.
    const Instant all_back = now + 900ms;
    receipt_delay = [&] { return all_back - now; };
    repeat(8, 100ms, [&](int) { command(primary); });
    run_for(500ms);
    EXPECT_EQ(primary.state(valve), FlowState::admitted);
    EXPECT_EQ(primary.marks(valve).size(), 1);
}

TEST_F(Valve, AStandbyTakesOverWithinASecondAndKeepsTheValve) {
    Seat& standby = add({valve}, {.name = "B", .role = ControllerRole::standby});
    both_command(standby, 40);
    ASSERT_FALSE(in_charge(standby));
    primary.running = false;
    run_for(1s);
    ASSERT_TRUE(in_charge(standby));
    admit(standby, valve);
    primary.running = true;
    both_command(standby, 40);
    EXPECT_FALSE(in_charge(primary));
    EXPECT_THAT(primary.controller.status(valve).reason, testing::HasSubstr("controller B"));
    EXPECT_EQ(primary.results.back().outcome, CommandOutcome::not_sent);

    Seat& restarted = add({valve}, {.name = "A"});
    repeat(40, 250ms, [&](int) { command(standby); });
    EXPECT_FALSE(in_charge(restarted));
    EXPECT_TRUE(standby.marks(valve).empty());
}

TEST_F(Valve, AStandbyThatWasPausedDoesNotTakeItsOwnDeafnessForSilence) {
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    run_for(5s);
    standby.running = false;
    run_for(5s);
    standby.running = true;
    run_for(5s);
    EXPECT_TRUE(in_charge(primary));
}

TEST_F(Valve, TheValveFencesAControllerThatCannotHearItsRival) {
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    both_command(standby, 20);
    passes_claims = false;
    primary.deaf_to = primary.unheard_by = {LinkId{1}, LinkId{2}};
    standby.deaf_to = standby.unheard_by = {LinkId{0}};
    both_command(standby, 8);
    primary.results.clear();
    both_command(standby, 100);
    EXPECT_TRUE(in_charge(standby));
    EXPECT_FALSE(in_charge(primary));
    for (const CommandResult& result : primary.results) EXPECT_NE(result.outcome, CommandOutcome::confirmed);
}

TEST_F(Valve, AControllerThatWakesListensForARivalBeforeItCommands) {
    primary.running = false;
    run_for(5s);
    primary.running = true;
    const auto sent = [&] { return gateways[0].commands.size() + gateways[1].commands.size(); };
    const std::size_t before = sent();
    repeat(10, 20ms, [&](int) { command(primary); });
    EXPECT_EQ(sent(), before);
    run_for(1s);
    command(primary);
    EXPECT_EQ(sent(), before + 1);
}

TEST_F(Valve, ACheckpointOfALaterTermEndsAControllersOwn) {
    command(primary);
    const Serial later = 4 * gateways[0].commands.back().serial;
    for (FakeGateway& gateway : gateways) gateway.sync_time = 10ms;
    tell(wire::Checkpoints{{{valve, later}}});
    run_for(1ms);
    EXPECT_FALSE(in_charge(primary));
    run_for(1s);
    command(primary);
    EXPECT_GT(gateways[0].commands.back().serial, later);
}

TEST_F(Valve, ARestartedControllerOutbidsItsPredecessorEvenWithoutCheckpoints) {
    primary.running = false;
    checkpoints.clear();
    Seat& restarted = add({valve});
    admit(restarted, valve);
    EXPECT_EQ(restarted.results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(Valve, ASuccessorAnswersForWhatWasPromisedWhileNoGatewayCouldSaveIt) {
    repeat(10, 100ms, [&](int) { command(primary); });
    for (FakeGateway& gateway : gateways) gateway.running = false;
    repeat(40, 100ms, [&](int) { command(primary); });
    const int left = primary.controller.status(valve).budget_left;
    ASSERT_LT(left, 20);
    primary.running = false;
    for (FakeGateway& gateway : gateways) gateway.running = true;
    Seat& restarted = add({valve});
    run_for(2s);
    ASSERT_TRUE(in_charge(restarted));
    EXPECT_LE(restarted.controller.status(valve).budget_left, left);
}

TEST_F(Valve, ClosingDoesNotHideABurstOfMisses) {
    repeat(15, 1ms, [&](int i) {
        receipt_delay = [i] { return i == 14 ? std::optional<Duration>(30ms) : std::nullopt; };
        command(primary);
    });
    run_for(50ms);
    ASSERT_EQ(primary.state(valve), FlowState::admitted);
    primary.controller.close(valve);
    run_for(1ms);
    EXPECT_EQ(primary.marks(valve).size(), 1);
}

TEST_F(Valve, ABudgetPassesToTheStandby) {
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    repeat(405, 250ms, [&](int i) {
        valve_alive = i % 80 != 79;
        command(primary);
    });
    run_for(2s);
    ASSERT_EQ(primary.controller.status(valve).budget_left, 15);
    primary.running = false;
    run_for(1s);
    EXPECT_EQ(standby.controller.status(valve).budget_left, 15 - 4);
}

TEST_F(Valve, MissesThatNoGatewayKeptStayCountedThroughATakeoverAndBack) {
    valve_alive = false;
    repeat(7, 100ms, [&](int) { command(primary); });
    run_for(2s);
    ASSERT_EQ(primary.controller.status(valve).budget_left, 13);
    valve_alive = true;
    const Serial reached = checkpoints[valve].next_serial;
    checkpoints[valve] = {valve, reached};
    Seat& other = add({valve});
    other.controller.take_over(valve);
    admit(other, valve);
    run_for(500ms);
    EXPECT_EQ(other.controller.status(valve).budget_left, 13) << "the first has told it";
    other.running = false;
    run_for(3s);
    ASSERT_TRUE(in_charge(primary));
    EXPECT_EQ(primary.controller.status(valve).budget_left, 13 - 4);
}

TEST_F(Valve, ABurstOfCommandsIsSavedWithoutWaitingForTheNextBeat) {
    valve_alive = false;
    repeat(9, 1ms, [&](int) { command(primary); });
    primary.running = false;
    Seat& restarted = add({valve});
    run_for(1s);
    EXPECT_EQ(restarted.controller.status(valve).budget_left, 11 - 4) << "the first may only be cut off";
    for (FakeGateway& gateway : gateways) gateway.saw_stop = {1};
    run_for(200ms);
    EXPECT_THAT(restarted.controller.status(valve).budget_left, testing::AllOf(testing::Le(11), testing::Ge(9)));
}

TEST_F(Valve, CommandsAreUrgentOnceTheBudgetLeftCannotWaitForBundledReceipts) {
    const auto urgent_after = [&](int misses) {
        repeat(80 * misses + 40, 100ms, [&](int i) {
            valve_alive = i % 80 != 79;
            command(primary);
        });
        return gateways[0].commands.back().handling.urgent;
    };
    EXPECT_FALSE(urgent_after(9));
    EXPECT_TRUE(urgent_after(3));
}

TEST_F(Valve, CommandsAreUrgentWhileAMissAwaitsLaterNews) {
    const auto urgent_after = [&](int commands) {
        repeat(commands, 250ms, [&](int) { command(primary); });
        return gateways[0].commands.back().handling.urgent;
    };
    EXPECT_FALSE(urgent_after(200));
    valve_alive = false;
    urgent_after(1);
    valve_alive = true;
    EXPECT_TRUE(urgent_after(6));
    EXPECT_FALSE(urgent_after(4));
    EXPECT_THAT(primary.marks(valve), testing::IsEmpty());
}

TEST_F(Valve, AnOperatorCanTakeAValveAndGiveItBack) {
    Seat& other = add({valve});
    other.controller.take_over(valve);
    both_command(other, 4);
    EXPECT_TRUE(in_charge(other));
    EXPECT_FALSE(in_charge(primary));
    other.controller.close(valve);
    run_for(1s);
    EXPECT_TRUE(in_charge(primary));
}

TEST_F(Valve, ATakeoverThatCouldNotBeMadeIsNotMadeLater) {
    Seat& other = add({valve});
    both_command(other, 8);
    other.deaf_to = {LinkId{0}, LinkId{1}, LinkId{2}};
    both_command(other, 8);
    other.controller.take_over(valve);
    both_command(other, 40);
    other.deaf_to.clear();
    both_command(other, 12);
    EXPECT_TRUE(in_charge(primary));
    EXPECT_FALSE(in_charge(other));
}

TEST_F(Valve, AControllerThatHasYetToHearThatItWasReplacedCanTakeOver) {
    Seat& other = add({valve});
    primary.running = false;
    run_for(3s);
    ASSERT_TRUE(in_charge(other));
    primary.controller.on_wakeup(now);
    primary.controller.take_over(valve);
    primary.running = true;
    both_command(other, 8);
    EXPECT_TRUE(in_charge(primary));
    EXPECT_FALSE(in_charge(other));
}

TEST_F(Valve, IsVacantOnlyWhileOpeningItWouldTakeCharge) {
    Seat& other = add({});
    run_for(2s);
    EXPECT_FALSE(other.controller.status(valve).vacant);
    primary.controller.close(valve);
    run_for(1s);
    ASSERT_TRUE(other.controller.status(valve).vacant);
    other.controller.open(valve);
    run_for(0ms);
    EXPECT_TRUE(in_charge(other));
}

TEST_F(Valve, AnObserverShowsTheStateAndNeverTakesCharge) {
    Seat& observer = add({valve}, {.role = ControllerRole::observer});
    both_command(observer, 8);
    EXPECT_EQ(observer.state(valve), FlowState::admitted);
    EXPECT_TRUE(primary.marks(valve).empty());
    primary.running = false;
    run_for(10s);
    EXPECT_FALSE(in_charge(observer));
    EXPECT_EQ(observer.controller.status(valve).cause, Cause::other_controller);
}

struct Openings : testing::Test, Bench {
    /// From the takeover until the application may command.
    Duration wait() {
        for (int i = 0; i < 500 && !seat.controller.status(valve).in_charge; ++i) run_for(10ms);
        const Instant took_over = now;
        for (int i = 0; i < 500 && !seat.controller.status(valve).can_command(); ++i) run_for(10ms);
        return now - took_over;
    }

    Seat& seat = add({valve}, {.sends_openings = true});
};

TEST_F(Openings, HoldTheFirstCommandUntilTheValveHasAnswered) {
    EXPECT_THAT(wait(), testing::AllOf(testing::Gt(0ms), testing::Le(100ms)));
    EXPECT_EQ(gateways[0].openings.size(), 1);
    run_for(5s);
    EXPECT_TRUE(gateways[0].commands.empty());
    EXPECT_TRUE(seat.results.empty());
}

TEST_F(Openings, ThatGetNoAnswerHoldTheFirstCommandNoLongerThanASecondAndAHalf) {
    valve_alive = false;
    EXPECT_THAT(wait(), testing::AllOf(testing::Ge(1400ms), testing::Le(1600ms)));
    run_for(5s);
    EXPECT_TRUE(gateways[0].commands.empty());
    EXPECT_TRUE(seat.results.empty());
}

}  // namespace
}  // namespace punctual::controller_test
