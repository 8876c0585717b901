#include "data_plane/plans.hpp"
#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

void offer_both_ways(Rig& rig, Duration time) {
    rig.repeat(47ms, time, [&] {
        rig.send(leaf, level, {});
        rig.send(0, valve, {150ms, 2, 0, Kind::command});
    });
}

TEST(Repair, ADeadRelayIsGoneRoundAtOnceAndUsedAgainWhenItIsBack) {
    Rig rig(5);
    const Plan plan = chain_with_a_spare_relay().plan;
    rig.start(plan);
    offer_both_ways(rig, 1s);
    rig.power_off(1);
    const TrueTime died = rig.air.now();
    offer_both_ways(rig, 3s);
    EXPECT_EQ(rig.on_time(level, died + 100ms), 1);
    EXPECT_EQ(rig.on_time(valve, died + 100ms), 1);
    for (const std::size_t neighbour : {0, 2})
        EXPECT_THAT(rig[neighbour].broken_links(),
                    testing::ElementsAre(testing::Field(&BrokenLink::neighbour, node(1))));

    rig.restart(1);
    rig.adopt(plan[1]);
    rig.run_for(3s);
    rig.power_off(4);
    const TrueTime back = rig.air.now();
    offer_both_ways(rig, 1s);
    EXPECT_EQ(rig.on_time(level, back), 1);
    EXPECT_EQ(rig.on_time(valve, back), 1);
    EXPECT_THAT(rig[2].broken_links(), testing::IsEmpty());
}

TEST(Repair, ARelayThatRestartsUnseenIsNoBlackHole) {
    Rig rig(4);
    const Plan plan = chain().plan;
    rig.start(plan);
    rig.restart(2);
    rig.adopt(plan[2], -1s);
    const TrueTime restarted = rig.air.now();
    offer_both_ways(rig, 3s);
    EXPECT_EQ(rig.on_time(level, restarted + 500ms), 1);
    EXPECT_EQ(rig.on_time(valve, restarted + 500ms), 1);
}

TEST(Repair, AFrozenRelayIsGoneRoundAndMakesNothingLookEarly) {
    Rig rig(5);
    rig.start(chain_with_a_spare_relay().plan);
    rig.set_paused(1, true);
    const TrueTime frozen = rig.air.now();
    offer_both_ways(rig, 3s);
    rig.set_paused(1, false);
    offer_both_ways(rig, 3s);
    EXPECT_EQ(rig.on_time(level, frozen + 500ms), 1);
    EXPECT_EQ(rig.on_time(valve, frozen + 500ms), 1);
}

TEST(Repair, AClockThatIsNeverGivenInAWindowIsAskedInTheAppointment) {
    Rig rig(3);
    Sketch sketch(3);
    sketch.appoint(1, 0, 100, 0);
    sketch.window(1, 0, Use::parent, 40, 40);
    // This window of its own turns the asker away from every answer.
    sketch.window(2, 1, Use::parent, 42, 120);
    rig.start(sketch.plan);
    EXPECT_TRUE(rig[1].assess(rig.now(1), {}, {}));
}

TEST(Repair, ALinkHasAllItsWindowsAgainAfterALongOutage) {
    Rig rig(2);
    Sketch sketch(2);
    for (Tick start = 0; start < 300; start += 40) sketch.window(0, 1, Use::down, start, 0, 26);
    sketch.route(valve, {0, 1});
    rig.start(sketch.plan);
    rig.schedule({.lasts = 60s, .what = event::Obstruct{{1}, 120}});
    const TrueTime back = rig.air.now() + 60s;
    rig.repeat(8ms, 65s, [&] { rig.send(0, valve, {100ms, 0, 0, Kind::command}); });
    EXPECT_EQ(rig.on_time(valve, back + 2s), 1);
}

TEST(Repair, AnAppointmentLeavesAJammedChannel) {
    Rig rig(2);
    Sketch sketch(2);
    sketch.appoint(1, 0, 100, 0);
    rig.start(sketch.plan);
    rig.schedule({.what = event::Interference{.power_dbm = 0, .channels = {11, 15, 19}, .mean_on = 1s}});
    const TrueTime jammed = rig.air.now();
    rig.repeat(47ms, 6s, [&] { rig.send(1, level, {.deadline = 120ms}); });
    EXPECT_GT(rig.on_time(level, jammed + 1s), 0.99);
}

TEST(Repair, AGatewayThatDoesNotServeIsLeftWhereThereIsAnotherWay) {
    Rig rig(4);
    rig.start(chain().plan);
    rig[0].set_serving(rig.now(0), false);
    rig.repeat(47ms, 2s, [&] { rig.send(leaf, level, {}); });
    EXPECT_EQ(rig.on_time(level), 1) << "there is none";
    EXPECT_GT(rig.drops(leaf, DropReason::no_bound_fits), 0) << "the word has come down two hops";
    rig[0].set_serving(rig.now(0), true);
    rig.repeat(47ms, 3s, [&] { rig.send(leaf, level, {}); });
    const int before = rig.drops(leaf, DropReason::no_bound_fits);
    rig.repeat(47ms, 1s, [&] { rig.send(leaf, level, {}); });
    EXPECT_EQ(rig.drops(leaf, DropReason::no_bound_fits), before);
}

TEST(Warnings, ABadHopWarnsInTimeAfterOneLoss) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Obstruct{{leaf}, 120}});
    rig.send(leaf, level, {.deadline = 60ms});
    rig.run_for(60ms + timing::time_to_warn);
    EXPECT_TRUE(rig[leaf].warns_of_way_up(rig.now(leaf)));
    EXPECT_FALSE(rig[2].warns_of_way_up(rig.now(2)));
}

TEST(Warnings, DamageThatOnlyTheReceiverSeesIsToldAndMadeUpFor) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Loss{.corrupt = 0.25, .devices = {1}}});
    const TrueTime since = rig.air.now();
    rig.repeat(47ms, 20s, [&] { rig.send(leaf, level, {.deadline = 500ms}); });
    EXPECT_GT(std::ranges::count(rig.sent, node(1), &Rig::Sent::weak_hop), std::ssize(rig.sent) / 2);
    EXPECT_GT(rig.on_time(level, since + 2s), 0.95);
}

}  // namespace
}  // namespace punctual::mesh
