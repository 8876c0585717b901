#include "data_plane/plans.hpp"
#include "punctual/mesh/frame/poll.hpp"
#include "punctual/mesh/link/hop_guard.hpp"

namespace punctual::mesh::polls_test {
namespace {

constexpr std::size_t hub = 3;
constexpr Tick full_slot = 51;

/// Gateway 0 polls devices 1 and 2, whose spans overlap, and sends the commands of valve 3.
Sketch polled_pair() {
    Sketch sketch(4);
    const auto open = [&](std::size_t to, int tick) {
        const auto start = static_cast<Tick>(tick % cycle_ticks);
        sketch.link(0, to, Use::down).windows.push_back({start, 0, 0, {15, 0, 0.99F}, full_slot, full_slot});
        std::vector<Window>& windows = sketch.plan[to].windows;
        windows.insert(std::ranges::upper_bound(windows, start, {}, &Window::start), {start, 15});
    };
    for (const auto& [child, span] : {std::pair(1, TickSpan{0, 200}), std::pair(2, TickSpan{160, 200})}) {
        const auto early = static_cast<Tick>(span.length - full_slot);
        const auto start = static_cast<Tick>((span.start + early) % cycle_ticks);
        sketch.link(child, 0, Use::parent).appointments = {{start, full_slot, 0, {{15, 0, 0.99F}}, {}, early}};
        sketch.plan[0].incoming.push_back({node(child), start, full_slot, 0, {15}, early});
        for (int tick = 0; tick <= early; tick += poll_ticks) open(child, span.start + tick);
    }
    sketch.window(hub, 1, Use::parent, 245, 285);
    for (int tick = 0; tick < cycle_ticks; tick += poll_ticks) open(hub, tick);
    sketch.route(valve, {0, hub});
    return sketch;
}

void one_radio(RadioSettings& radio) { radio.gateway_radios = 1; }

TEST(Polls, SurviveTheAirBareOrRidingAndLeaveTheBodyWhole) {
    for (const Poll::Form form : {Poll::Form::bare, Poll::Form::rides, Poll::Form::rides_before_news}) {
        const Poll poll{max_body_bytes, form, 0x12345678};
        const FrameBody body = form == Poll::Form::bare ? FrameBody{} : FrameBody{0, 1, 2, 3, 4, 5};
        Frame frame{.body = body};
        put_poll(poll, frame);
        EXPECT_EQ(take_poll(frame), poll);
        EXPECT_EQ(frame.body, body);
    }
}

TEST(Polls, AreNotReadIntoAClocksAnswerOrAFrameThatIsCutShort) {
    for (const FrameBody& body :
         {FrameBody{1, 2, 3, 4, 5, 6}, FrameBody{0x11, 2}, FrameBody{0x7D, 1, 2, 3, 4}, FrameBody{}}) {
        Frame frame{.body = body};
        EXPECT_EQ(take_poll(frame), std::nullopt);
        EXPECT_EQ(frame.body, body);
    }
}

TEST(Polls, HoldOnlyForTheirOwnChildTurnSizeAndKey) {
    const auto guard_of = [](std::size_t index, std::uint8_t key) {
        HopGuard guard(node(index), {}, 40);
        guard.use_keys(Key{key}, std::nullopt);
        return guard;
    };
    Poll poll{64, Poll::Form::rides};
    poll.tag = guard_of(0, 1).poll_tag(poll, node(1), 1000);
    EXPECT_TRUE(guard_of(1, 1).is_polled_by(poll, node(0), 1000));
    EXPECT_FALSE(guard_of(2, 1).is_polled_by(poll, node(0), 1000));
    EXPECT_FALSE(guard_of(1, 2).is_polled_by(poll, node(0), 1000));
    EXPECT_FALSE(guard_of(1, 1).is_polled_by(poll, node(0), 1001));
    EXPECT_FALSE(guard_of(1, 1).is_polled_by({116, poll.form, poll.tag}, node(0), 1000));
}

TEST(Polls, GiveABusyChildTheTimeThatAnIdleOneLeaves) {
    Rig rig(4, one_radio);
    rig.start(polled_pair().plan);
    // A frame holds at most 16 messages, and this is 19 in a cycle.
    rig.repeat(1750us, 2s, [&] { rig.send(1, level, {120ms}); });
    EXPECT_GT(rig.on_time(level), 0.99);
}

TEST(Polls, CarryReadingsAndCommandsThatWouldNotFitInFramesOfTheirOwn) {
    Rig rig(4, one_radio);
    rig.start(polled_pair().plan);
    rig.repeat(3ms, 3s, [&] {
        rig.send(1, level, {120ms});
        rig.send(2, pressure, {120ms});
        rig.send(0, valve, command);
    });
    for (const FlowId flow : {level, pressure, valve}) EXPECT_GT(rig.on_time(flow), 0.99) << number(flow);
}

TEST(Polls, MendAFailureWithinTheSpan) {
    Rig rig(4, one_radio);
    rig.start(polled_pair().plan);
    rig.schedule({.lasts = 20s, .what = event::Loss{.drop = 0.1}});
    // One try in a cycle would bring in about 0.9, since a second is mostly too late.
    rig.repeat(17ms, 15s, [&] { rig.send(1, level, {50ms}); });
    EXPECT_GT(rig.on_time(level), 0.95);
}

TEST(Polls, LeaveRoomForReadingsInAFloodOfCommands) {
    Rig rig(4, one_radio);
    rig.start(polled_pair().plan);
    int count = 0;
    rig.repeat(300us, 2s, [&] {
        rig.send(0, valve, command);
        if (count++ % 100 == 0) rig.send(1, level, {250ms});
    });
    EXPECT_LT(rig.on_time(valve), 1);
    EXPECT_GT(rig.on_time(level), 0.95);
}

TEST(Polls, WorkBetweenHostsThatWakeLate) {
    Rig rig(4, one_radio);
    rig.late_wakeups = 700us;
    rig.start(polled_pair().plan);
    rig.run_for(2s);
    rig.repeat(11ms, 3s, [&] {
        rig.send(1, level, {120ms});
        rig.send(0, valve, command);
    });
    for (const FlowId flow : {level, valve}) EXPECT_GT(rig.on_time(flow), 0.99) << number(flow);
}

TEST(Polls, AChildNoticesThatTheyHaveStoppedAndThatTheyAreBack) {
    Rig rig(4, one_radio);
    rig.start(polled_pair().plan);
    rig.run_for(1s);
    EXPECT_THAT(rig[1].broken_links(), testing::IsEmpty());
    rig.set_paused(0, true);
    rig.run_for(300ms);
    EXPECT_THAT(rig[1].broken_links(), testing::ElementsAre(testing::Field(&BrokenLink::neighbour, node(0))));
    rig.set_paused(0, false);
    rig.run_for(300ms);
    EXPECT_THAT(rig[1].broken_links(), testing::IsEmpty());
}

TEST(Polls, ADeadChildCostsItsSiblingLittleAndIsPolledAgainWhenItIsBack) {
    Rig rig(4, one_radio);
    const Plan plan = polled_pair().plan;
    rig.start(plan);
    rig.power_off(2);
    rig.repeat(2ms, 2s, [&] { rig.send(1, level, {120ms}); });
    EXPECT_GT(rig.on_time(level), 0.99);
    rig.restart(2);
    rig.adopt(plan[2]);
    rig.run_for(1s);
    rig.repeat(20ms, 1s, [&] { rig.send(2, pressure, {120ms}); });
    EXPECT_EQ(rig.on_time(pressure), 1);
}

}  // namespace
}  // namespace punctual::mesh::polls_test
