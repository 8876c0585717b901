#include <gtest/gtest.h>

#include "controller/bench.hpp"

namespace punctual::controller_test {
namespace {

struct OnResult final : ControlListener {
    explicit OnResult(std::function<void()> given) : action(std::move(given)) {}
    void on_command_result(const CommandResult& /*result*/) override { action(); }
    std::function<void()> action;
};

TEST(Listeners, ARetryFromAResultLetsTimePassAndReadingsCome) {
    Bench bench;
    for (FakeGateway& gateway : bench.gateways) gateway.route_cost.reset();
    Seat& seat = bench.add({pressure, valve});
    bench.run_for(2s);
    constexpr std::size_t patience = 10'000;
    OnResult retry([&] {
        if (seat.results.size() < patience) seat.controller.send(valve, payload_of(0), bench.now);
    });
    seat.controller.subscribe(retry);

    seat.controller.send(valve, payload_of(0), bench.now);
    bench.sample(pressure);
    bench.run_for(200ms);

    EXPECT_EQ(seat.readings.size(), 1);
    EXPECT_GT(seat.results.size(), 200);
    EXPECT_LT(seat.results.size(), patience);
    EXPECT_EQ(seat.results.back().outcome, CommandOutcome::not_sent);
}

TEST(Listeners, OneThatThrowsCostsNobodyANotice) {
    Bench bench;
    Seat& seat = bench.add({valve});
    int first_told = 0;
    int second_told = 0;
    OnResult first([&] {
        if (++first_told == 1) throw std::runtime_error("once");
    });
    OnResult second([&] { ++second_told; });
    seat.controller.subscribe(first);
    seat.controller.subscribe(second);
    for (int i = 0; i < 3; ++i) seat.controller.send(valve, payload_of(0), bench.now);

    EXPECT_THROW(seat.controller.on_wakeup(bench.now), std::runtime_error);
    ASSERT_EQ(seat.controller.next_wakeup(), bench.now);
    seat.controller.on_wakeup(bench.now);

    EXPECT_EQ(seat.results.size(), 3);
    EXPECT_EQ(first_told, 3);
    EXPECT_EQ(second_told, 3);
}

/// A standby whose primary has died, as has a rival in the middle of its bid. Its driver has moved the clock past the
/// takeover, and has told it nothing yet.
struct UntoldTakeover : testing::Test, Bench, ControlListener {
    UntoldTakeover() {
        run_for(3s);
        standby.controller.subscribe(*this);
        primary.running = false;
        run_for(300ms);
        tell(wire::Claims{.instance = 99, .number = 1, .bids = {valve}});
        run_for(550ms);
        now += 100ms;
        standby.controller.advance(now);
    }

    void on_charge(FlowId /*flow*/, bool in_charge) override {
        if (in_charge) when_told();
    }
    void send() { standby.controller.send(valve, payload_of(0), now); }

    Seat& primary = add({valve});
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    std::function<void()> when_told = [] {};
};

TEST_F(UntoldTakeover, NoCommandGoesOutBeforeOnCharge) {
    EXPECT_FALSE(standby.controller.status(valve).in_charge);
    send();
    EXPECT_TRUE(gateways[0].commands.empty());

    when_told = [this] {
        EXPECT_TRUE(standby.controller.status(valve).in_charge);
        send();
    };
    standby.controller.on_wakeup(now);
    EXPECT_EQ(gateways[0].commands.size(), 1);
    run_for(100ms);

    ASSERT_EQ(standby.results.size(), 2);
    EXPECT_EQ(standby.results[0].outcome, CommandOutcome::not_sent);
    EXPECT_EQ(standby.results[1].outcome, CommandOutcome::confirmed);
}

TEST_F(UntoldTakeover, AnApplicationThatOpensTheVacantValveMaySendAtOnce) {
    EXPECT_TRUE(standby.controller.status(valve).vacant);
    standby.controller.open(valve);
    send();
    EXPECT_EQ(gateways[0].commands.size(), 1);
}

TEST(Listeners, ACommandMayFollowATakeOverBeforeAnyIsCalled) {
    Bench bench;
    bench.add({valve});
    Seat& standby = bench.add({valve}, {.role = ControllerRole::standby});
    bench.run_for(3s);

    standby.controller.take_over(valve);
    standby.controller.send(valve, payload_of(0), bench.now);

    EXPECT_EQ(bench.gateways[0].commands.size(), 1);
}

}  // namespace
}  // namespace punctual::controller_test
