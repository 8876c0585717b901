#include <gmock/gmock.h>

#include "controller/bench.hpp"

// How long a valve goes without a command as it passes from one running controller to another.
namespace punctual::controller_test {
namespace {

constexpr Duration period = 250ms;

/// Each controller that runs offers a command in every period, at a phase of its own. The parameter moves the
/// handover through the period.
struct Handover : testing::TestWithParam<int>, Bench {
    void SetUp() override {
        wire_lag = 1ms;
        for (FakeGateway& gateway : gateways) gateway.sync_time = 5ms;
        receipt_delay = [this] {
            longest_gap = std::max(longest_gap, now - std::exchange(last_command, now));
            return 30ms;
        };
        tick(primary);
        after(110ms, [this] { tick(standby); });
        run_for(10s + GetParam() * 25ms);
        ASSERT_EQ(primary.state(valve), FlowState::admitted);
        longest_gap = {};
        primary.controller.on_wakeup(now);
    }
    void tick(Seat& seat) {
        if (seat.running) command(seat);
        after(period, [this, &seat] { tick(seat); });
    }
    static bool in_charge(const Seat& seat) { return seat.controller.status(valve).in_charge; }
    void expect_one_command_lost_at_most(const Seat& successor) {
        run_for(3s);
        EXPECT_TRUE(in_charge(successor));
        EXPECT_EQ(successor.results.back().outcome, CommandOutcome::confirmed);
        EXPECT_LE(longest_gap, 2 * period);
    }

    Seat& primary = add({valve});
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    Instant last_command = now;
    Duration longest_gap{};
};

INSTANTIATE_TEST_SUITE_P(AtAnyPhase, Handover, testing::Range(0, 10));

TEST_P(Handover, FollowsAClosingAtOnce) {
    primary.controller.close(valve);
    expect_one_command_lost_at_most(standby);
}

TEST_P(Handover, FollowsAKillAtOnce) {
    kill(primary);
    expect_one_command_lost_at_most(standby);
}

TEST_P(Handover, FollowsAFreezeOnceTheGatewaysHaveMissedTheHolder) {
    primary.running = false;
    run_for(owner_silence + 20ms);
    EXPECT_TRUE(in_charge(standby));
}

TEST_P(Handover, AtAPlannedExitLeavesTheHolderCommandingWhileSlowDisksSyncTheVotes) {
    for (FakeGateway& gateway : gateways) gateway.sync_time = 400ms;
    primary.controller.wind_up(now + 1s);
    while (!primary.controller.history_kept()) run_for(1ms);
    EXPECT_TRUE(in_charge(standby));
    EXPECT_TRUE(primary.marks(valve).empty());
    kill(primary);
    expect_one_command_lost_at_most(standby);
}

TEST_P(Handover, ThatTheStandbyDoesNotCompleteHoldsNoExitUp) {
    standby.running = false;
    primary.controller.wind_up(now + 1s);
    run_for(1s);
    EXPECT_EQ(primary.state(valve), FlowState::closed);
    EXPECT_TRUE(primary.controller.history_kept());
}

TEST_P(Handover, TellsTheSuccessorTheLastConfirmedCommand) {
    struct Listener final : ControlListener {
        void on_charge(const ChargeChange& change) override { changes.push_back(change); }
        std::vector<ChargeChange> changes;
    } listener;
    standby.controller.subscribe(listener);
    primary.running = false;
    run_for(1s);
    const ConfirmedCommand last = listener.changes.at(0).last_confirmed.value();
    const auto is_the_primarys = [&](const wire::Command& sent) { return term_of(sent.serial) == primary.held_term; };
    const auto& commands = gateways[0].commands;
    EXPECT_EQ(last.payload, std::find_if(commands.rbegin(), commands.rend(), is_the_primarys)->payload);
    EXPECT_NEAR(to_ms(now - last.obeyed), 1125, 126);
}

TEST_P(Handover, LeavesEveryControllerKnowingTheRateOfCommands) {
    EXPECT_NEAR(standby.controller.status(valve).commands_per_second.value(), 4, 0.5);
    kill(primary);
    run_for(10s);
    EXPECT_NEAR(standby.controller.status(valve).commands_per_second.value(), 4, 0.5);
}

// As `punctual send --take-over` does it. The newcomer hears of a way to the valve only after most of a second.
TEST_P(Handover, ToAnOperatorAndBackCostsTheLoopOneCommandEachWay) {
    Seat& sender = add({valve}, {.sends_openings = true});
    sender.controller.take_over(valve);
    for (int i = 0; i < 2000 && !sender.controller.status(valve).can_command(); ++i) run_for(1ms);
    command(sender);
    run_for(40ms);
    ASSERT_EQ(sender.results.at(0).outcome, CommandOutcome::confirmed);
    sender.controller.close(valve);
    expect_one_command_lost_at_most(primary);
}

struct SingleCommand : testing::Test, Bench {
    /// From the start of a sender until it has the valve. These gateways tell their routes once a second, 200 ms later.
    Duration time_to_take() {
        run_for(2s - now.time_since_epoch() % 1s - 100ms);
        const Instant start = now;
        const Seat& sender = add({valve}, {.sends_openings = true});
        for (int i = 0; i < 3000 && !sender.controller.status(valve).in_charge; ++i) run_for(1ms);
        return now - start;
    }
};

TEST_F(SingleCommand, TakesAValveAtOnceThatNobodyHasHad) { EXPECT_LT(time_to_take(), owner_silence / 2); }

TEST_F(SingleCommand, TakesAValveAtOnceWhoseHolderHasEnded) {
    Seat& holder = add({valve});
    run_for(5s);
    kill(holder);
    for (FakeGateway& gateway : gateways) gateway.saw_stop = {1};
    EXPECT_LT(time_to_take(), owner_silence / 2);
}

TEST_F(SingleCommand, WaitsForAHolderThatMayBeAboutToReturn) {
    Seat& holder = add({valve});
    run_for(5s);
    holder.running = false;
    EXPECT_GE(time_to_take(), owner_silence);
}

struct FirstCommand : testing::Test, Bench {
    FirstCommand() {
        ++directory.version;
        directory.flows[number(valve)].spec.deadline = 3s;
    }
    /// A program opens its valve as soon as the gateways have answered.
    Seat& connect() {
        Seat& seat = add({});
        run_for(200ms);
        seat.controller.open(valve);
        return seat;
    }
};

TEST_F(FirstCommand, OfANewPrimaryWaitsForTheTerm) {
    run_for(5s);
    Seat& primary = connect();
    command(primary);
    run_for(3s);
    EXPECT_EQ(primary.results.at(0).outcome, CommandOutcome::confirmed);
}

TEST_F(FirstCommand, IsTurnedDownAsSoonAsTheValveIsKnownToBeAnothers) {
    add({valve});
    run_for(5s);
    Seat& second = connect();
    command(second);
    run_for(200ms);
    EXPECT_EQ(second.results.at(0).outcome, CommandOutcome::not_sent);
}

TEST_F(FirstCommand, AfterANewControllersTakeOverWaitsForTheTerm) {
    add({valve});
    run_for(5s);
    Seat& second = connect();
    second.controller.take_over(valve);
    command(second);
    run_for(3s);
    EXPECT_EQ(second.results.at(0).outcome, CommandOutcome::confirmed);
}

struct FreedValve : testing::Test, Bench {};

TEST_F(FreedValve, GoesToAWaitingPrimaryBeforeAStandby) {
    Seat& holder = add({valve});
    run_for(5s);
    const Seat& standby = add({valve}, {.role = ControllerRole::standby});
    const Seat& primary = add({valve});
    run_for(5s);
    holder.controller.close(valve);
    run_for(1s);
    EXPECT_TRUE(primary.controller.status(valve).in_charge);
    EXPECT_FALSE(standby.controller.status(valve).in_charge);
}

TEST_P(Handover, GoesBackToTheControllerThatWasOustedLast) {
    Seat& sender = add({valve});
    for (Seat* holder : {&standby, &primary, &standby}) {
        for (Seat* seat : {holder, &sender}) {
            seat->controller.on_wakeup(now);
            seat->controller.open(valve);
            seat->controller.take_over(valve);
            run_for(2s);
            ASSERT_TRUE(in_charge(*seat));
        }
        sender.controller.close(valve);
        run_for(100ms);
        EXPECT_TRUE(in_charge(*holder));
    }
}

}  // namespace
}  // namespace punctual::controller_test
