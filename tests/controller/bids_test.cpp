#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/core/random.hpp"

// Controllers that find a valve vacant at the same time.
namespace punctual::controller_test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;

struct Bids : testing::Test, Bench {
    std::vector<Seat*> seats;

    Bids() { wire_lag = 5ms; }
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

TEST_F(Bids, OfPrimariesThatOpenAValveAtTheSameMomentOneGetsItInTwoRoundTrips) {
    add_primaries(4);
    for (Seat* seat : seats) seat->controller.open(valve);
    EXPECT_LE(watch_for(1s), 2 * wire_lag + 1ms);
}

TEST_F(Bids, OfStandbysBesideControllersOfOtherLoopsOneTakesOverAtOnce) {
    for (int i = 0; i < 3; ++i) add({level});
    Seat& primary = add({valve});
    run_for(2s);
    for (int i = 0; i < 3; ++i) seats.push_back(&add({valve}, {.role = ControllerRole::standby}));
    run_for(5s);
    primary.running = false;
    EXPECT_LE(watch_for(1s), 600ms + 3 * wire_lag);
}

TEST_F(Bids, HaveOneWinnerWhateverTheirTimingAndWhicheverMajorityEachReaches) {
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

TEST_F(Bids, HaveOneWinnerAmongControllersThatShareAMinority) {
    gateways[1].running = gateways[2].running = false;
    add_primaries(2);
    for (Seat* seat : seats) seat->controller.open(valve);
    EXPECT_LT(watch_for(1s), 20ms);
}

TEST_F(Bids, OfAControllerThatIsPausedBeforeItsEchoesLapse) {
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

// The rival's echoes are held up, so it neither wins nor withdraws.
TEST_F(Bids, ThatStayUndecidedHoldNoResultBack) {
    add_primaries(1);
    repeat(11, 100ms, [&](int beat) {
        tell(wire::Claims{.controller = "rival", .instance = 900, .number = beat + 1U, .bids = {valve}});
        if (beat > 0) return;
        seats[0]->controller.open(valve);
        seats[0]->controller.send(valve, payload_of(0), now);
    });
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::not_sent)));
    run_for(2s);
    EXPECT_TRUE(seats[0]->controller.status(valve).in_charge);
    EXPECT_EQ(seats[0]->results.size(), 1);
    EXPECT_TRUE(seats[0]->controller.history_kept());
}

TEST_F(Bids, HoldTheCommandsThatFollowAnOpeningAtOnce) {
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

TEST_F(Bids, OutlastAClosingForTheSakeOfACommand) {
    add_primaries(1);
    Controller& controller = seats[0]->controller;
    controller.open(valve);
    controller.send(valve, payload_of(1), now);
    controller.close(valve);
    run_for(200ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::confirmed)));
    EXPECT_FALSE(in_charge(seats[0]));
}

TEST_F(Bids, ThatNoGatewayEchoesEndTheirCommands) {
    add_primaries(1);
    for (FakeGateway& gateway : gateways) gateway.running = false;
    seats[0]->controller.open(valve);
    seats[0]->controller.send(valve, payload_of(1), now);
    run_for(700ms);
    EXPECT_THAT(seats[0]->results, ElementsAre(outcome(CommandOutcome::not_sent)));
    EXPECT_THAT(gateways, Each(Field(&FakeGateway::commands, testing::IsEmpty())));
}

TEST_F(Bids, AValveThatCanBeCommandedGetsItsCommandAtOnce) {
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
