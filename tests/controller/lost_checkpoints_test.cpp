#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/controller/gateway_links.hpp"
#include "punctual/controller/standby/accounts.hpp"

namespace punctual::controller_test {
namespace {

using testing::HasSubstr;

struct LostCheckpoints : testing::Test, Bench {
    void run(Seat& seat, int count) {
        repeat(count, 100ms, [&](int) {
            sample(pressure);
            command(seat);
        });
    }
    void lose_all() {
        checkpoints.clear();
        for (FakeGateway& gateway : gateways) gateway.custody.loss = {1, 2};
        tell(gateways[0].custody);
    }
    static void expect_spent(const Seat& seat, const std::string& why,
                             const std::vector<FlowId>& flows = {pressure, valve}) {
        for (const FlowId flow : flows) {
            const FlowStatus status = seat.controller.status(flow);
            EXPECT_EQ(status.cause, Cause::budget_spent);
            EXPECT_EQ(status.budget_left, 0);
            EXPECT_THAT(status.reason, HasSubstr(why));
        }
    }
    static void expect_admitted(const Seat& seat) {
        for (const FlowId flow : {pressure, valve}) EXPECT_EQ(seat.state(flow), FlowState::admitted);
    }
};

TEST_F(LostCheckpoints, SpendTheBudgetForOneWindowHoweverManyControllersItTakes) {
    lose_all();
    Seat& first = add({pressure, valve});
    run(first, 1000);
    first.running = false;
    Seat& second = add({pressure, valve});
    run(second, 980);
    expect_spent(second, "was lost");
    run(second, 300);
    expect_admitted(second);
    second.running = false;
    Seat& third = add({pressure, valve});
    run(third, 100);
    expect_admitted(third);
}

TEST_F(LostCheckpoints, CostNothingToAFlowThatWasAddedLater) {
    lose_all();
    admit(add({level}), level);
}

TEST_F(LostCheckpoints, SpendTheBudgetOfAFlowThatIsListedOnlyAfterTheControllersStart) {
    lose_all();
    const Directory with_it = directory;
    directory.flows.erase(directory.flows.begin());
    Seat& seat = add({});
    run_for(1s);
    directory = with_it;
    ++directory.version;
    tell(wire::DirectoryUpdate{directory});
    run_for(1s);
    EXPECT_EQ(seat.controller.status(pressure).budget_left, 0);
}

TEST_F(LostCheckpoints, CostNothingWhileTheControllerRunsOn) {
    Seat& first = add({pressure, valve});
    run(first, 100);
    lose_all();
    run(first, 20);
    EXPECT_TRUE(first.marks(pressure).empty());
    EXPECT_TRUE(first.marks(valve).empty());
    first.running = false;
    Seat& second = add({pressure, valve});
    run(second, 100);
    expect_admitted(second);
}

TEST_F(LostCheckpoints, ThatMayBeOnAGatewayThatIsAwaySpendTheBudgetUntilItIsBack) {
    gateways[0].custody.whole = false;
    gateways[2].running = false;
    Seat& seat = add({pressure, valve});
    run(seat, 500);
    expect_spent(seat, "bring back GW-3", {pressure});
    EXPECT_THAT(seat.controller.status(valve).reason, HasSubstr("to grant PV-1 to a controller: bring back GW-3"));
    EXPECT_TRUE(checkpoints.empty()) << "they would take the place of that gateway's";
    gateways[2].running = true;
    seat.controller.on_link_up(now, LinkId{2}, {.gateway = Address{2}});
    run(seat, 20);
    EXPECT_EQ(seat.state(pressure), FlowState::admitted);
    admit(seat, valve);
    EXPECT_EQ(seat.controller.status(valve).budget_left, 20);
}

TEST_F(LostCheckpoints, AreUnreadAgainIfANewMachineTakesItsWordBack) {
    gateways[2].running = false;
    Seat& seat = add({pressure, valve});
    run_for(200ms);
    tell(wire::Custody{.whole = false});
    run(seat, 500);
    expect_spent(seat, "bring back GW-3");
}

TEST_F(LostCheckpoints, ThatAreOnAGatewayThatStaysAwayAgeOut) {
    gateways[2].running = false;
    Seat& seat = add({pressure, valve});
    run_for(200ms);
    // The gateways' votes stand, since only a controller that has the valve sends it commands.
    tell(wire::Custody{.whole = false});
    run(seat, 1990);
    expect_spent(seat, "bring back GW-3");
    run(seat, 100);
    expect_admitted(seat);
}

/// A standby has run for more than a window, and is then cut off for as long again.
struct AwayStandby : LostCheckpoints {
    AwayStandby() {
        run(2100);
        seat.deaf_to = seat.unheard_by = {LinkId{0}, LinkId{1}, LinkId{2}};
        run(2100);
    }
    void run(int count) {
        repeat(count, 50ms, [&](int) { sample(pressure); });
    }
    void come_back() {
        seat.deaf_to = seat.unheard_by = {};
        for (std::uint16_t link = 0; link < gateway_count; ++link) {
            seat.controller.on_link_down(now, LinkId{link});
            if (gateways[link].running) seat.controller.on_link_up(now, LinkId{link}, {.gateway = Address{link}});
        }
    }
    [[nodiscard]] FlowStatus status() const { return seat.controller.status(pressure); }

    Seat& seat = add({pressure}, {.role = ControllerRole::standby});
};

TEST_F(AwayStandby, HasToReadThePastAgain) {
    gateways[0].running = false;
    gateways[1].custody.whole = false;
    come_back();
    run(1000);
    EXPECT_EQ(status().budget_left, 0);
    EXPECT_THAT(status().reason, HasSubstr("bring back GW-1"));
    gateways[0].running = true;
    seat.controller.on_link_up(now, LinkId{0}, {.gateway = Address{0}});
    run(400);
    EXPECT_EQ(status().state, FlowState::admitted);
}

TEST_F(AwayStandby, PaysForALossInThatTime) {
    for (FakeGateway& gateway : gateways) gateway.custody.loss = {1, 2};
    come_back();
    run(1000);
    EXPECT_EQ(status().budget_left, 0);
    EXPECT_THAT(status().reason, HasSubstr("was lost"));
    run(1400);
    EXPECT_EQ(status().state, FlowState::admitted);
}

TEST_F(LostCheckpoints, AreNotReadBeforeTheGatewaysAreListed) {
    control::GatewayLinks links(add({}), true);
    links.add(now, LinkId{0}, Address{0}, {});
    links.on_pulse(now, *links.find(LinkId{0}), {});
    EXPECT_FALSE(links.has_read_past());
}

TEST(Checkpoints, WithManyAccountsAreSmallEnoughToKeepAndLoseNoMiss) {
    control::Accounts accounts(Direction::down);
    for (std::uint64_t writer = 1; writer <= 900; ++writer) {
        control::SavedBudget saved;
        saved.own = {.writer = writer << 50, .stamp = 1, .if_cut_off = 2, .if_stopped = 2};
        accounts.merge(saved, 0);
    }
    control::SavedBudget saving;
    saving.own.miss_ages.assign(window_messages, 1000);
    accounts.pass_on(saving);
    EXPECT_LE(encoded(saving).size(), wire::max_checkpoint_bytes);
    control::Accounts successors(Direction::down);
    successors.merge(saving, 0);
    EXPECT_EQ(successors.misses(), 1800);
}

}  // namespace
}  // namespace punctual::controller_test
