#include "data_plane/plans.hpp"

namespace punctual::mesh::commands_test {
namespace {

constexpr FlowId other_valve{10};

/// Gateway 0 and valve 1. All windows but the first `clear` would pre-empt.
Sketch one_hop(int clear) {
    Sketch sketch(2);
    for (int window = 0; window < 10; ++window)
        sketch.window(0, 1, Use::down, static_cast<Tick>(33 * window), 0, window < clear ? 30 : 0);
    sketch.route(valve, {0, 1});
    sketch.route(other_valve, {0, 1});
    return sketch;
}

TEST(Commands, OnesThatWaitedByChoiceDoNotCostAnUrgentOneItsBound) {
    Rig rig(2);
    rig.start(one_hop(1).plan);
    rig.schedule({.lasts = 3s, .what = event::Loss{.drop = 0.1, .devices = {1}}});
    rig.repeat(29ms, 3s, [&] { rig.send(0, other_valve, {900ms, 2, 0, Kind::command}); });
    rig.repeat(47ms, 500ms, [&] { rig.send(0, valve, {30ms, 2, 0, Kind::command}); });
    EXPECT_EQ(rig.on_time(valve), 1);
}

TEST(Commands, AFloodOfLesserOnesLeavesAValveItsVerdict) {
    Rig rig(2);
    rig.valves[valve] = {
        .id = valve, .direction = Direction::down, .period = 1s, .deadline = 60ms, .q = 0.99, .priority = 0};
    rig.start(one_hop(10).plan);
    int count = 0;
    rig.repeat(500us, 2s, [&] {
        if (count++ % 200 == 0) rig.send(0, valve, command);
        rig.send(0, other_valve, {200ms, 0, 3, Kind::command});
    });
    EXPECT_EQ(rig.on_time(valve), 1);
    EXPECT_LT(rig.on_time(other_valve), 1);
    EXPECT_EQ(rig.ways_down[valve].value().verdict, Verdict::fits);
}

TEST(Commands, ThatWaitAtALaterHopLengthenTheGatewaysBound) {
    for (const std::size_t stuck : {1, 2}) {
        Rig rig(4);
        Sketch sketch = chain();
        // Nothing fits this hop's windows, so it has no samples, and only its queue can tell.
        for (FarWindow& window : sketch.link(stuck, stuck + 1, Use::down).windows)
            window.clear_length = window.longest = Timing({}).slot_ticks(14);
        rig.valves[valve] = {.id = valve, .direction = Direction::down, .period = 1s, .deadline = 60s, .q = 0.5};
        rig.start(sketch.plan);
        const auto fetch_news = [&] { rig.send(0, valve, {100ms, 0, 0, Kind::spare_command}); };
        rig.repeat(23ms, 6s, fetch_news);
        const Duration before = rig.ways_down[valve].value().bound.value();
        for (int count = 0; count < 6; ++count) rig.send(stuck, valve, {60s, 0, 0, Kind::command});
        Duration after{};
        rig.repeat(23ms, 20s, [&] {
            fetch_news();
            after = std::max(after, rig.ways_down[valve].value().bound.value());
        });
        EXPECT_GT(after, before + 3ms) << stuck;
    }
}

TEST(Commands, ThatLoseTheirFitAtAGatewayAndExpireCostTheValveItsVerdict) {
    Rig rig(3);
    rig.valves[valve] = {
        .id = valve, .direction = Direction::down, .period = 1s, .deadline = 30ms, .q = 0.6, .priority = 1};
    Sketch sketch(3);
    for (int window = 0; window < 10; ++window)
        sketch.window(0, 1 + window % 2, Use::down, static_cast<Tick>(33 * window), 0, 51);
    sketch.route(valve, {0, 1});
    sketch.route(other_valve, {0, 2});
    rig.start(sketch.plan);
    int count = 0;
    rig.repeat(400us, 4s, [&] {
        // These have little time beyond their bound, and so soon go last.
        if (count++ % 250 == 0) rig.send(0, valve, {30ms, 2, 1, Kind::command});
        rig.send(0, other_valve, {200ms, 0, 0, Kind::command});
    });
    EXPECT_LT(rig.on_time(valve), 0.5);
    EXPECT_NE(rig.ways_down[valve].value().verdict, Verdict::fits);
}

TEST(Commands, ThatLoseTheirFitAtARelayAndExpireCostTheValveItsVerdictUntilTheRelayHasRoom) {
    Rig rig(4);
    rig.valves[valve] = {
        .id = valve, .direction = Direction::down, .period = 1s, .deadline = 60ms, .q = 0.6, .priority = 1};
    Sketch sketch(4);
    for (int window = 0; window < 10; ++window) {
        const bool first_hop = window % 5 == 0;
        sketch.window(first_hop ? 0 : 1, first_hop ? 1 : 2 + window % 2, Use::down, static_cast<Tick>(33 * window), 0,
                      30);
    }
    sketch.route(valve, {0, 1, 2});
    sketch.route(other_valve, {0, 1, 3});
    rig.start(sketch.plan);
    int count = 0;
    rig.repeat(400us, 4s, [&] {
        if (count++ % 250 == 0) rig.send(0, valve, {60ms, 2, 1, Kind::command});
        rig.send(1, other_valve, {200ms, 0, 0, Kind::command});
    });
    ASSERT_LT(rig.on_time(valve), 0.5);
    EXPECT_EQ(rig.ways_down[valve].value().verdict, Verdict::busy_relay);
    rig.repeat(100ms, 10s, [&] { rig.send(0, valve, {60ms, 2, 1, Kind::command}); });
    EXPECT_EQ(rig.ways_down[valve].value().verdict, Verdict::fits);
}

TEST(Commands, ForADeadValveAreSeldomTried) {
    Rig rig(2);
    rig.start(one_hop(10).plan);
    rig.power_off(1);
    const auto before = rig.air.counters().message_frames;
    rig.repeat(50ms, 10s, [&] { rig.send(0, valve, command); });
    EXPECT_LT(rig.air.counters().message_frames - before, 2 * rig.sent.size());
}

}  // namespace
}  // namespace punctual::mesh::commands_test
