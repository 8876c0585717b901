#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/core/random.hpp"

// Controllers that find a valve vacant at the same time.
namespace punctual::controller_test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;

struct Votes : testing::Test, Bench {
    std::vector<Seat*> seats;

    Votes() { wire_lag = 5ms; }
    static bool in_charge(const Seat* seat) { return seat->running && seat->controller.status(valve).in_charge; }
    /// Returns how long it took until one had the valve. At no time may two have it.
    Duration watch_for(Duration span) {
        std::optional<Duration> took;
        for (Duration gone{}; gone < span; gone += 1ms) {
            const auto holders = std::ranges::count_if(seats, in_charge);
            EXPECT_LE(holders, 1) << to_ms(gone);
            if (holders > 1) break;
            if (holders == 1 && !took) took = gone;
            run_for(1ms);
        }
        return took.value_or(span);
    }
    void add_primaries(int count) {
        for (int i = 0; i < count; ++i) seats.push_back(&add({}));
        run_for(5s);
    }
    static auto outcome(CommandOutcome expected) { return Field(&CommandResult::outcome, expected); }
};

TEST_F(Votes, OfPrimariesThatOpenAValveAtTheSameMomentOneGetsItInTwoRoundTrips) {
    add_primaries(4);
    for (Seat* seat : seats) seat->controller.open(valve);
    EXPECT_LE(watch_for(1s), 2 * wire_lag + 1ms);
}

TEST_F(Votes, OfStandbysBesideControllersOfOtherLoopsOneTakesOverAtOnce) {
    for (int i = 0; i < 3; ++i) add({level});
    Seat& primary = add({valve});
    run_for(2s);
    for (int i = 0; i < 3; ++i) seats.push_back(&add({valve}, {.role = ControllerRole::standby}));
    run_for(5s);
    primary.running = false;
    EXPECT_LE(watch_for(1s), 600ms + 3 * wire_lag);
}

TEST_F(Votes, HaveOneWinnerWhateverTheirTimingAndWhicheverMajorityEachReaches) {
    add_primaries(3);
    Random random(3);
    for (int round = 0; round < 60; ++round) {
        for (Seat* seat : seats) {
            seat->controller.close(valve);
            const LinkId cut{random.below(gateway_count + 1)};
            seat->deaf_to = seat->unheard_by = {cut};
        }
        run_for(2s);
        for (Seat* seat : seats) {
            after(random.between(0ms, 15ms), [this, seat] {
                seat->controller.on_wakeup(now);
                seat->controller.open(valve);
            });
        }
        ASSERT_LT(watch_for(100ms), 50ms) << round;
    }
}

TEST_F(Votes, OfAMinorityGiveTheValveToNobody) {
    add_primaries(2);
    gateways[1].running = gateways[2].running = false;
    for (Seat* seat : seats) seat->controller.open(valve);
    seats[0]->controller.take_over(valve);
    EXPECT_EQ(watch_for(5s), 5s);
    gateways[1].running = true;
    EXPECT_LT(watch_for(2s), 1200ms);
}

TEST_F(Votes, ForAControllerThatIsPausedBeforeItHearsThemLapse) {
    add_primaries(2);
    for (Duration pause = 100ms; pause < 1200ms; pause += 50ms) {
        for (Seat* seat : seats) seat->controller.close(valve);
        run_for(2s);
        seats[0]->controller.open(valve);
        run_for(1ms);
        seats[0]->running = false;
        seats[1]->controller.open(valve);
        EXPECT_LT(watch_for(pause), 620ms);
        seats[0]->running = true;
        EXPECT_LT(watch_for(1s), 200ms) << to_ms(pause);
    }
}

TEST_F(Votes, ThatStayUndecidedHoldNoResultBack) {
    add_primaries(1);
    for (FakeGateway& gateway : gateways) gateway.sync_time = 1500ms;
    seats[0]->controller.open(valve);
    seats[0]->controller.send(valve, payload_of(0), now);
    run_for(1100ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::not_sent)));
    run_for(2s);
    EXPECT_TRUE(seats[0]->controller.status(valve).in_charge);
    EXPECT_EQ(seats[0]->results.size(), 1);
    EXPECT_TRUE(seats[0]->controller.history_kept());
}

TEST_F(Votes, CountOnlyOnceAMajorityHasThemOnDisk) {
    add_primaries(1);
    gateways[1].sync_time = 300ms;
    gateways[2].sync_time = 2s;
    seats[0]->controller.open(valve);
    EXPECT_NEAR(to_ms(watch_for(1s)), 305, 2);
}

// As the Modbus server does for a valve that is written to every few seconds.
TEST_F(Votes, LeaveAValveThatIsOpenedForEachCommandItsTermUnlessAnotherCameBetween) {
    add_primaries(2);
    std::vector<Term> terms;
    for (const int turn : {0, 0, 0, 1, 0, 0}) {
        Controller& controller = seats[turn]->controller;
        controller.on_wakeup(now);
        controller.open(valve);
        command(*seats[turn]);
        controller.close(valve);
        run_for(1s);
        ASSERT_EQ(seats[turn]->results.back().outcome, CommandOutcome::confirmed);
        terms.push_back(term_of(next_serial[valve]));
    }
    EXPECT_THAT(terms, ElementsAre(1, 1, 1, 2, 3, 3));
}

TEST_F(Votes, AreForATermAboveTheSerialsThatTheGatewaysHaveNeverVotedOn) {
    // As after an upgrade, whose checkpoints have the terms of an earlier release.
    constexpr Serial old = (Serial{37} << 16 | 0x7abc) << 28;
    checkpoints[valve] = {valve, old + 500};
    add_primaries(1);
    seats[0]->controller.open(valve);
    command(*seats[0]);
    run_for(100ms);
    EXPECT_EQ(term_of(next_serial[valve]), term_of(old) + 1);
    // As after the loss of every disk, when only the valve knows.
    next_serial[valve] *= 2;
    repeat(16, 250ms, [&](int) { command(*seats[0]); });
    EXPECT_EQ(seats[0]->results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(Votes, HoldTheCommandsThatFollowAnOpeningAtOnce) {
    add_primaries(2);
    for (Seat* seat : seats) {
        seat->controller.open(valve);
        for (int i = 0; i < 2; ++i) seat->controller.send(valve, payload_of(i), now);
        EXPECT_FALSE(seat->controller.history_kept());
    }
    run_for(200ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::confirmed), outcome(CommandOutcome::confirmed)));
    EXPECT_THAT(seats[1]->results, ElementsAre(outcome(CommandOutcome::not_sent), outcome(CommandOutcome::not_sent)));
    EXPECT_EQ(gateways[0].commands.size(), 2);
}

TEST_F(Votes, OutlastAClosingForTheSakeOfACommand) {
    add_primaries(1);
    Controller& controller = seats[0]->controller;
    controller.open(valve);
    controller.send(valve, payload_of(1), now);
    controller.close(valve);
    run_for(200ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::confirmed)));
    EXPECT_FALSE(in_charge(seats[0]));
}

TEST_F(Votes, ThatNeverComeEndTheirCommands) {
    add_primaries(1);
    for (FakeGateway& gateway : gateways) gateway.running = false;
    seats[0]->controller.open(valve);
    seats[0]->controller.send(valve, payload_of(1), now);
    run_for(700ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::not_sent)));
    EXPECT_THAT(gateways, Each(Field(&FakeGateway::commands, testing::IsEmpty())));
}

TEST_F(Votes, AValveThatCanBeCommandedGetsItsCommandAtOnce) {
    Seat& seat = add({valve});
    std::set<CommandId> vouched;
    for (const bool running : {true, false, true}) {
        for (FakeGateway& gateway : gateways) gateway.running = running;
        repeat(150, 20ms, [&](int) {
            seat.controller.advance(now);
            if (seat.controller.status(valve).can_command())
                vouched.insert(seat.controller.send(valve, payload_of(1), now));
        });
    }
    ASSERT_GT(vouched.size(), 200);
    EXPECT_THAT(seat.results, Each(testing::Not(outcome(CommandOutcome::not_sent))));
}

}  // namespace
}  // namespace punctual::controller_test
