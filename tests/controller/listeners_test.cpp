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

/// A standby that retries each command at once, so that a result is waiting to be told when it takes the valve over.
struct UntoldTakeover : testing::Test, Bench, ControlListener {
    void take_over() {
        run_for(3s);
        standby.controller.subscribe(*this);
        gateways[0].openings.clear();
        kill(primary);
        send();
        run_for(100ms);
    }

    void on_command_result(const CommandResult& /*result*/) override {
        if (is_told) return;
        // The opening has gone out as it took the valve.
        gateways[0].openings.empty() ? send() : when_untold();
    }
    void on_charge(FlowId /*flow*/, bool in_charge) override {
        is_told = in_charge;
        when_told();
    }
    void send() { standby.controller.send(valve, payload_of(0), now); }

    Seat& primary = add({valve});
    Seat& standby = add({valve}, {.role = ControllerRole::standby});
    bool is_told = false;
    std::function<void()> when_untold;
    std::function<void()> when_told = [] {};
};

TEST_F(UntoldTakeover, NoCommandGoesOutBeforeOnCharge) {
    int steps = 0;
    when_untold = [&] {
        EXPECT_FALSE(standby.controller.status(valve).in_charge);
        send();
        EXPECT_TRUE(gateways[0].commands.empty());
        ++steps;
    };
    when_told = [&] {
        EXPECT_TRUE(standby.controller.status(valve).in_charge);
        send();
        EXPECT_EQ(gateways[0].commands.size(), 1);
        ++steps;
    };
    take_over();
    EXPECT_EQ(steps, 2);
    EXPECT_EQ(standby.results.rbegin()[1].outcome, CommandOutcome::not_sent);
    EXPECT_EQ(standby.results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(UntoldTakeover, AnApplicationThatOpensTheVacantValveMaySendAtOnce) {
    when_untold = [this] {
        EXPECT_TRUE(standby.controller.status(valve).vacant);
        standby.controller.open(valve);
        send();
    };
    take_over();
    EXPECT_EQ(gateways[0].commands.size(), 1);
}

TEST(Listeners, ACommandMayFollowATakeOverBeforeAnyIsCalled) {
    Bench bench;
    bench.add({valve});
    Seat& standby = bench.add({valve}, {.role = ControllerRole::standby});
    bench.run_for(3s);

    standby.controller.take_over(valve);
    standby.controller.send(valve, payload_of(0), bench.now);
    bench.run_for(1ms);

    EXPECT_EQ(bench.gateways[0].commands.size(), 1);
}

}  // namespace
}  // namespace punctual::controller_test
