// Two controllers that reach different gateways, of which only the first has a way to the valve.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
#include "punctual/core/random.hpp"
#include "punctual/core/term.hpp"

namespace punctual::controller_test {
namespace {

struct SplitControllers : testing::Test, Bench {
    SplitControllers() { gateways[1].route_cost.reset(); }

    static bool in_charge(const Seat& seat) { return seat.controller.status(valve).in_charge; }
    static void cut(Seat& seat, const std::set<LinkId>& links) { seat.deaf_to = seat.unheard_by = links; }
    void commands(Seat& seat, Duration span) {
        repeat(static_cast<int>(span / 250ms), 250ms, [&](int) { command(seat); });
    }

    const ControllerConfig as_standby{.role = ControllerRole::standby, .instance = 900};
};

TEST_F(SplitControllers, APrimaryWithNoWayToTheValveLosesItToAStandbyThatHasOne) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    for (const std::set<LinkId>& lost : {std::set{LinkId{0}}, std::set{LinkId{0}, LinkId{1}}}) {
        primary.controller.take_over(valve);
        commands(primary, 5s);
        ASSERT_TRUE(in_charge(primary));
        cut(primary, lost);
        commands(standby, 5s);
        EXPECT_EQ(standby.results.back().outcome, CommandOutcome::confirmed) << lost.size();
        cut(primary, {});
        run_for(5s);
        EXPECT_FALSE(in_charge(primary));
    }
}

// The gateway first sends its devices away, since it hears only the standby.
TEST_F(SplitControllers, TheStandbyDoesNotWaitAgainOnceTheGatewayHasTakenTheValveBack) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    commands(primary, 5s);
    cut(primary, {LinkId{0}});
    const std::optional<Duration> cost = std::exchange(gateways[0].route_cost, std::nullopt);
    commands(primary, 5s);
    ASSERT_TRUE(in_charge(primary));
    gateways[0].route_cost = cost;
    commands(primary, 1250ms);
    EXPECT_TRUE(in_charge(standby));
}

TEST_F(SplitControllers, SoDoesOneWhoseWireTakesLongerThanTheDeadline) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    commands(primary, 5s);
    primary.own_lag = 200ms;
    commands(standby, 5s);
    EXPECT_EQ(standby.results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(SplitControllers, APrimaryKeepsAValveThatNobodyHasAWayTo) {
    const Seat& primary = add({valve});
    add({valve}, as_standby);
    run_for(5s);
    gateways[0].route_cost.reset();
    run_for(10s);
    gateways[0].route_cost = 10ms;
    run_for(5s);
    EXPECT_TRUE(in_charge(primary));
}

TEST_F(SplitControllers, OneWithNoMajorityAndNoWayDoesNotOustTheOtherAsTheSplitHeals) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    commands(primary, 5s);
    cut(primary, {LinkId{2}});
    cut(standby, {LinkId{0}, LinkId{1}});
    commands(primary, 5s);
    EXPECT_FALSE(in_charge(standby));
    cut(primary, {});
    cut(standby, {});
    commands(primary, 5s);
    EXPECT_TRUE(in_charge(primary));
}

TEST_F(SplitControllers, OneWithAWayButNoMajorityTakesNothingEvenIfItInsists) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    commands(primary, 5s);
    cut(primary, {LinkId{0}});
    cut(standby, {LinkId{1}, LinkId{2}});
    run_for(3s);
    standby.controller.take_over(valve);
    repeat(20, 250ms, [&](int) { EXPECT_FALSE(in_charge(standby)); });
    cut(primary, {});
    cut(standby, {});
    commands(primary, 5s);
    EXPECT_EQ(primary.results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(SplitControllers, OneWithAMajorityButNoWayLeavesTheValveToAHolderThatMayHaveOne) {
    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
    commands(primary, 5s);
    cut(primary, {LinkId{1}, LinkId{2}});
    cut(standby, {LinkId{0}});
    commands(primary, 45s);
    EXPECT_THAT(standby.controller.status(valve).reason, testing::HasSubstr("does not take it: bring back GW-1"));
    cut(primary, {});
    cut(standby, {});
    commands(primary, 5s);
    EXPECT_TRUE(in_charge(primary));
    EXPECT_EQ(term_of(next_serial[valve]), 1);
}

/// The primary keeps only the gateway whose way works, and the standby is granted the valve by the other two.
struct GrantedUnheard : SplitControllers {
    void SetUp() override {
        gateways[1].route_cost = 20ms;
        gateways[1].loses_commands = true;
        commands(primary, 5s);
        cut(primary, {LinkId{1}, LinkId{2}});
        cut(standby, {LinkId{0}});
        heard_only_by = LinkId{0};
        commands(primary, 4s);
        ASSERT_TRUE(in_charge(standby));
    }
    void heal() {
        cut(primary, {});
        cut(standby, {});
    }

    Seat& primary = add({valve});
    Seat& standby = add({valve}, as_standby);
};

TEST_F(GrantedUnheard, TheHolderGoesOnUntilTheValveHasSeenTheLaterTerm) {
    EXPECT_THAT(primary.results.back().outcome, CommandOutcome::confirmed);
    gateways[1].loses_commands = false;
    commands(standby, 3s);
    EXPECT_FALSE(in_charge(primary));
}

TEST_F(GrantedUnheard, TheHolderGivesWayAsTheSplitHeals) {
    heal();
    commands(standby, 3s);
    EXPECT_FALSE(in_charge(primary));
    EXPECT_EQ(standby.results.back().outcome, CommandOutcome::confirmed);
}

TEST_F(GrantedUnheard, TheLaterLosesNoCommandAsTheSplitHeals) {
    gateways[1].loses_commands = false;
    commands(standby, 3s);
    ASSERT_EQ(term_of(next_serial[valve]), standby.held_term);
    // No receipt crosses the split, so those commands end as unknown.
    run_for(3s);
    heal();
    standby.results.clear();
    commands(standby, 6s);
    EXPECT_THAT(standby.results, testing::Each(testing::Field(&CommandResult::outcome, CommandOutcome::confirmed)));
    EXPECT_FALSE(in_charge(primary));
    EXPECT_EQ(term_of(checkpoints[valve].next_serial), term_of(next_serial[valve]));
}

TEST_F(GrantedUnheard, TheHolderTakesANewTermIfTheOtherHasGoneUnused) {
    const Term before = term_of(next_serial[valve]);
    kill(standby);
    heal();
    commands(primary, 3s);
    EXPECT_EQ(primary.results.back().outcome, CommandOutcome::confirmed);
    EXPECT_EQ(term_of(next_serial[valve]), before + 2);
}

TEST_F(GrantedUnheard, AValveThatIsOpenedAgainGetsATermAboveTheUnheardOne) {
    const Term unheard = term_of(next_serial[valve]) + 1;
    primary.controller.close(valve);
    // The standby goes on believing that it has the valve, and the primary gets a majority.
    cut(standby, {LinkId{0}, LinkId{1}});
    run_for(1s);
    passes_claims = false;
    cut(primary, {LinkId{2}});
    primary.controller.open(valve);
    commands(primary, 3s);
    ASSERT_EQ(primary.results.back().outcome, CommandOutcome::confirmed);
    EXPECT_GT(term_of(next_serial[valve]), unheard);
}

/// Controllers restart, pause, close and take over at random, and each reaches whichever gateways.
TEST_F(SplitControllers, NoTermIsGrantedTwiceAndALaterGrantHasAHigherOne) {
    gateways[1].route_cost = gateways[2].route_cost = 10ms;
    wire_lag = 3ms;
    Random random(1);
    std::array seats{&add({valve}), &add({valve}), &add({valve}, as_standby)};
    std::map<const Seat*, bool> had_it;
    std::pair<Term, Seat*> last{};
    int grants = 0;
    for (int step = 0; step < 60'000; ++step) {
        Seat*& seat = seats.at(random.below(seats.size()));
        if (seat->running) seat->controller.on_wakeup(now);
        if (random.chance(0.002)) {
            kill(*std::exchange(seat, &add({valve})));
        } else if (random.chance(seat->running ? 0.002 : 0.02)) {
            seat->running = !seat->running;
        } else if (random.chance(0.01)) {
            cut(*seat, {LinkId{random.below(6)}, LinkId{random.below(6)}});
            gateways[random.below(gateway_count)].sync_time = random.between(0ms, 100ms);
        } else if (seat->running && random.chance(0.01)) {
            random.chance(0.3) ? seat->controller.close(valve) : seat->controller.open(valve);
            if (random.chance(0.5)) seat->controller.take_over(valve);
        }
        run_for(5ms);
        for (Seat* each : seats) {
            if (!each->running || std::exchange(had_it[each], in_charge(*each)) || !in_charge(*each)) continue;
            ASSERT_TRUE(each->held_term > last.first || std::pair(each->held_term, each) == last) << step;
            last = {each->held_term, each};
            ++grants;
        }
    }
    EXPECT_GT(grants, 100);
}

}  // namespace
}  // namespace punctual::controller_test
