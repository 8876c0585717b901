// Two controllers that reach different gateways, of which only the first has a way to the valve.
#include <gmock/gmock.h>

#include "controller/bench.hpp"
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

struct Gains final : ControlListener {
    void on_charge(FlowId /*flow*/, bool in_charge) override { count += in_charge ? 1 : 0; }
    int count = 0;
};

/// One took the valve with a majority but no way to it. Then the other took it beyond the split, and moved it.
struct CrossedTakeovers : SplitControllers {
    void SetUp() override {
        commands(first, 5s);
        first.running = false;
        cut(earlier, {LinkId{0}});
        cut(later, {LinkId{1}, LinkId{2}});
        heard_only_by = LinkId{0};
        run_for(4s);
        ASSERT_TRUE(in_charge(earlier));
        later.controller.open(valve);
        commands(later, 3s);
        ASSERT_EQ(later.results.back().outcome, CommandOutcome::confirmed);
        earlier.controller.subscribe(gains);
        laters_term = term_of(next_serial[valve]);
    }
    /// The later controller may open the valve in a new round. Its rank, which comes from its instance, is the same.
    bool valve_went_back() {
        return gains.count == 0 && (term_of(next_serial[valve]) - laters_term) % (Serial{1} << rank_bits) != 0;
    }

    Gains gains;
    Seat& first = add({valve});
    Seat& earlier = add({valve}, as_standby);
    Seat& later = add({});
    Serial laters_term = 0;
};

TEST_F(CrossedTakeovers, TheEarlierDoesNotMoveTheValveWithoutTakingItAgain) {
    cut(earlier, {});
    cut(later, {});
    // The way down is known before the valve is next heard.
    after(350ms, [this] { tell(wire::Evidence{.routes = {{valve, PathReport{.hops = 1}, 10ms}}}); });
    valve_alive = false;
    after(300ms, [this] { valve_alive = true; });
    repeat(80, 50ms, [&](int) {
        command(earlier);
        EXPECT_FALSE(valve_went_back());
    });
    EXPECT_NE(in_charge(earlier), in_charge(later));
}

TEST_F(CrossedTakeovers, NorIfTheValveCrossesTheStandingSplitUnheard) {
    gateways[1].route_cost = 10ms;
    commands(earlier, 2s);
    EXPECT_FALSE(valve_went_back());
}

TEST_F(CrossedTakeovers, TheLaterLosesNoCommandAsTheSplitHeals) {
    cut(earlier, {});
    cut(later, {});
    later.results.clear();
    commands(later, 6s);
    EXPECT_THAT(later.results, testing::Each(testing::Field(&CommandResult::outcome, CommandOutcome::confirmed)));
    EXPECT_FALSE(in_charge(earlier));
    EXPECT_EQ(term_of(checkpoints[valve].next_serial), term_of(next_serial[valve]));
}

}  // namespace
}  // namespace punctual::controller_test
