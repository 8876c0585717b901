#include "data_plane/plans.hpp"

namespace punctual::mesh {
namespace {

void expect_all_carried(Rig& rig, int slowness = 1) {
    rig.start(chain(rig.plant.radio.hardware).plan);
    rig.repeat(slowness * 47ms, slowness * 5s, [&] {
        rig.send(leaf, level, {.deadline = slowness * 250ms});
        rig.send(2, pressure, {.deadline = slowness * 250ms});
        rig.send(0, valve, {slowness * 150ms, 2, 0, Kind::command});
    });
    EXPECT_EQ(rig.on_time(level), 1);
    EXPECT_EQ(rig.on_time(pressure), 1);
    EXPECT_EQ(rig.on_time(valve), 1);
    for (const Rig::Sent& sent : rig.sent) EXPECT_EQ(sent.copies, 1);
}

TEST(Carrying, ReadingsGoUpAndCommandsDown) {
    Rig rig(4);
    expect_all_carried(rig);
}

TEST(Carrying, HostsMayBeLate) {
    Rig rig(4, [](RadioSettings& radio) { radio.host_delay = 1ms; });
    rig.late_wakeups = 1300us;
    expect_all_carried(rig);
}

TEST(Carrying, CrystalsMayBePoor) {
    Rig rig(4, [](RadioSettings& radio) { radio.hardware.clock_ppm = 1000; });
    expect_all_carried(rig);
}

TEST(Carrying, OneChannelAndShortQueuesAreEnough) {
    Rig rig(4, [](RadioSettings& radio) {
        radio.hardware.channels = {15};
        radio.hardware.queue_messages = 4;
    });
    Sketch sketch = chain(rig.plant.radio.hardware);
    rig.start(sketch.plan);
    rig.repeat(47ms, 3s, [&] { rig.send(leaf, level, {}); });
    EXPECT_EQ(rig.on_time(level), 1);
}

TEST(Carrying, TheRadioMayBeSlow) {
    Rig rig(4, [](RadioSettings& radio) { radio.hardware.bitrate_kbps = 50; });
    expect_all_carried(rig, 5);
}

TEST(Carrying, LostFramesAreSentAgainAndCopiesRemoved) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Loss{.drop = 0.1, .devices = {0, 1, 2, 3}}});
    rig.repeat(47ms, 10s, [&] { rig.send(leaf, level, {.deadline = 1s}); });
    rig.run_for(1s);
    EXPECT_EQ(rig.on_time(level), 1);
    EXPECT_GT(rig.drops(0, DropReason::duplicate), 0);
    for (const Rig::Sent& sent : rig.sent) EXPECT_EQ(sent.copies, 1);
}

TEST(Carrying, AFrameHoldsSeveralCommands) {
    Rig rig(4);
    Sketch sketch = chain();
    for (FarWindow& window : sketch.link(0, 1, Use::down).windows) window.clear_length = 40;
    rig.start(sketch.plan);
    const int before = rig.frames_heard(1);
    for (int count = 0; count < 4; ++count) rig.send(0, valve, {200ms, 1, 0, Kind::command});
    rig.run_for(200ms);
    EXPECT_EQ(rig.on_time(valve), 1);
    // Relay 2 keeps its appointment alive meanwhile.
    EXPECT_LE(rig.frames_heard(1) - before, 1 + 2);
}

TEST(Carrying, AnIdleLeafSleeps) {
    Rig rig(4);
    rig.start(chain().plan);
    const int before = rig.wakeups(leaf);
    rig.run_for(10s);
    EXPECT_LT(rig.wakeups(leaf) - before, 20);
}

TEST(Carrying, WithoutAPlanNothingIsCarried) {
    Rig rig(2);
    rig.send(1, level, {});
    EXPECT_EQ(rig.drops(1, DropReason::no_route), 1);
    EXPECT_FALSE(rig[1].assess(rig.now(1), {}, {}));
    EXPECT_FALSE(rig[1].carry(rig.now(1), {}));
}

TEST(Carrying, ParcelsMakeOneHopEachWay) {
    Rig rig(4);
    rig.start(chain().plan);
    const Parcel up{.direction = Direction::up, .device = node(2), .sealed = Bytes<most_parcel_bytes>(90, 7)};
    const Parcel down{Direction::down, node(2), {node(1)}, 0, Bytes<most_parcel_bytes>(30, 8)};
    EXPECT_TRUE(rig[2].carry(rig.now(2), up));
    EXPECT_TRUE(rig[0].carry(rig.now(0), down));
    EXPECT_FALSE(rig[0].carry(rig.now(0), {Direction::down, node(2)})) << "it has no link to that device";
    rig.run_for(100ms);
    EXPECT_THAT(rig.parcels, testing::UnorderedElementsAre(std::pair(node(1), up), std::pair(node(1), down)));
}

TEST(Carrying, CommandsThatTakeEveryWindowDoNotStarveAParcel) {
    Rig rig(3);
    Sketch sketch(3);
    for (const std::size_t child : {1, 2}) sketch.window(0, child, Use::down, 100, 0, 56);
    sketch.route(valve, {0, 1});
    rig.start(sketch.plan);
    rig.send(0, valve, {250ms, 0, 0, Kind::command});
    EXPECT_TRUE(rig[0].carry(rig.now(0), {.direction = Direction::down, .device = node(2), .sealed = {1}}));
    rig.repeat(20ms, 1s, [&] { rig.send(0, valve, {250ms, 0, 0, Kind::command}); });
    EXPECT_THAT(rig.returned, testing::IsEmpty());
    EXPECT_THAT(rig.parcels, testing::SizeIs(1));
    EXPECT_EQ(rig.on_time(valve), 1);
}

TEST(Carrying, AParcelThatFailsComesBack) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.power_off(2);
    const Parcel parcel{.direction = Direction::up, .device = node(leaf), .sealed = {1, 2, 3}};
    EXPECT_TRUE(rig[leaf].carry(rig.now(leaf), parcel));
    rig.run_for(600ms);
    EXPECT_THAT(rig.returned, testing::ElementsAre(parcel));
    EXPECT_LT(rig[leaf].cut_off_since(), rig.now(leaf));
}

TEST(Carrying, AGapTouchesNoAppointment) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.run_for(33ms - rig.air.now().time_since_epoch() % 33ms);
    const Instant start = rig.now(1);
    EXPECT_EQ(rig[1].next_gap(0, start, 5ms), start);
    EXPECT_NEAR(to_ms(rig[1].next_gap(0, start + 18ms, 5ms) - start), 32.6, 0.05);
    EXPECT_EQ(rig[1].next_gap(0, start, 25ms), never);
}

TEST(Switching, ANewPlanAndKeyLoseNothing) {
    Rig rig(4);
    rig.start(chain().plan);
    Sketch next = chain();
    next.plan[1].links.front().appointments.front().start = next.plan[0].incoming.front().start = 272;
    rig.adopt(next.plan, 1s, 2);
    rig.repeat(13ms, 4s, [&] { rig.send(leaf, level, {}); });
    EXPECT_EQ(rig.on_time(level), 1);
    EXPECT_EQ(*rig[1].active(), next.plan[1]);
}

TEST(Switching, TheOldKeyIsDroppedSoonAfter) {
    Rig rig(4);
    const Plan plan = chain().plan;
    rig.start(plan);
    for (const std::size_t kept : {0, 1, 2}) rig.adopt(plan[kept], {}, 2);
    rig.run_for(3s);
    rig.repeat(47ms, 1s, [&] {
        rig.send(leaf, level, {});
        rig.send(2, pressure, {});
    });
    EXPECT_EQ(rig.on_time(level), 0);
    EXPECT_EQ(rig.on_time(pressure), 1);
}

TEST(Switching, AGatewayResumesWithoutItsNeighboursNoticing) {
    Rig rig(4);
    const Plan plan = chain().plan;
    rig.start(plan);
    const std::vector<std::uint8_t> saved = rig[0].save();
    rig.restart(0);
    EXPECT_FALSE(rig[0].resume(rig.now(0), view(saved).first(saved.size() - 1)));
    ASSERT_TRUE(rig[0].resume(rig.now(0), view(saved)));
    rig.adopt(plan[0], -1s);
    rig.send(0, valve, command);
    rig.run_for(100ms);
    EXPECT_EQ(rig.on_time(valve), 1);
}

}  // namespace
}  // namespace punctual::mesh
