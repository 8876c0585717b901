#include "data_plane/plans.hpp"
#include "punctual/core/status_timing.hpp"

namespace punctual::mesh {
namespace {

FlowSpec sensor(Duration deadline, std::uint8_t priority = 2, FlowId id = level) {
    return {.id = id, .period = 1s, .min_period = 50ms, .deadline = deadline, .q = 0.95, .priority = priority};
}

PathReport assess(Rig& rig, std::size_t at, const FlowSpec& flow) {
    return rig[at].assess(rig.now(at), flow, {flow.period}).value();
}

void run_to_tick(Rig& rig, Tick tick) { rig.run_for(33ms - (rig.air.now().time_since_epoch() - tick * 100us) % 33ms); }

/// The node at which the message starts. Relay 1 is the last hop up, and relay 2 the last down.
class AtEveryHop : public testing::TestWithParam<std::size_t> {};

TEST_P(AtEveryHop, AReadingThatNoBoundFitsIsCountedAndTakesSpareRoom) {
    Rig rig(4);
    rig.start(chain().plan);
    run_to_tick(rig, 150);
    // The plan needs 17.6 ms from here, and leaves no time for a retry.
    rig.send(GetParam(), level, {.deadline = 26ms, .q_class = 3});
    rig.send(GetParam(), pressure, {.deadline = 1s, .q_class = 3});
    rig.run_for(300ms);
    for (std::size_t hop = 1; hop <= GetParam(); ++hop) EXPECT_EQ(rig.drops(hop, DropReason::no_bound_fits), 1) << hop;
    EXPECT_EQ(rig.on_time(level), 1);
    EXPECT_EQ(rig.on_time(pressure), 1);
}

TEST_P(AtEveryHop, AReadingThatNoBoundFitsTakesOnlyRoomThatNoBoundNeeds) {
    /// The shares on time of one such reading, and of a dozen promised ones of a lesser flow that fill the frame.
    const auto play = [](Duration lesser_deadline, bool with_it = true) {
        Rig rig(4);
        rig.start(chain().plan);
        run_to_tick(rig, 150);
        if (with_it) rig.send(GetParam(), level, {.deadline = 26ms, .q_class = 3, .priority = 0});
        for (int count = 0; count < 12; ++count)
            rig.send(GetParam(), pressure, {.deadline = lesser_deadline, .q_class = 0, .priority = 3});
        rig.run_for(1s);
        return std::pair(rig.on_time(level), rig.on_time(pressure));
    };
    EXPECT_EQ(play(1s), std::pair(1.0, 1.0));
    EXPECT_EQ(play(80ms).first, 0);
    EXPECT_EQ(play(85ms), std::pair(0.0, 1.0));
    for (Duration deadline = 30ms; deadline < 140ms; deadline += 5ms)
        EXPECT_EQ(play(deadline).second, play(deadline, false).second) << to_ms(deadline);
}

TEST_P(AtEveryHop, AReadingsRetryAsksItsBoundAgain) {
    /// Whether a reading arrived although its first hop counted it as one that no bound fits.
    const auto goes_unfit = [](Duration deadline, Duration outage) {
        Rig rig(4);
        rig.start(chain().plan);
        run_to_tick(rig, 150);
        rig.schedule({.lasts = outage, .what = event::Loss{.drop = 1, .devices = {GetParam() - 1}}});
        rig.send(GetParam(), level, {.deadline = deadline, .q_class = 1});
        rig.run_for(300ms);
        return rig.sent.back().copies > 0 && rig.drops(GetParam(), DropReason::no_bound_fits) > 0;
    };
    int only_at_retry = 0;
    for (Duration deadline = 40ms; deadline < 100ms; deadline += 2ms)
        only_at_retry += !goes_unfit(deadline, 1us) && goes_unfit(deadline, 17ms) ? 1 : 0;
    EXPECT_GT(only_at_retry, 1);
}

/// Promised readings with little time in hand have just passed every node, so none has time to lend.
void need_appointments(Rig& rig) {
    rig.valves[level] = {.id = level, .q = 0.95};
    rig.repeat(100ms, 1s, [&] { rig.send(leaf, level, {.deadline = 70ms, .q_class = 1}); });
    ASSERT_EQ(rig.on_time(level), 1);
}

TEST_P(AtEveryHop, OnlyACommandWhoseBoundFitsMayPreemptAppointmentsThatAreNeeded) {
    const std::size_t from = GetParam() - 1;
    for (const auto& [fits, are_needed] :
         {std::pair(true, true), std::pair(true, false), std::pair(false, true), std::pair(false, false)}) {
        Rig rig(4);
        Sketch sketch = chain();
        for (FarWindow& window : sketch.link(from, from + 1, Use::down).windows) window.clear_length = 0;
        rig.start(sketch.plan);
        if (are_needed) need_appointments(rig);
        run_to_tick(rig, 0);
        const auto unfit_before = rig.drops(from, DropReason::no_bound_fits);
        // The shorter leaves time to arrive, but not for the retries that its q needs.
        rig.send(from, valve, {fits ? 200ms : 18ms - static_cast<int>(from / 2) * 10ms, 3, 0, Kind::command});
        rig.run_for(300ms);
        EXPECT_EQ(rig.sent.back().copies, fits || !are_needed ? 1 : 0);
        EXPECT_EQ(rig.drops(from, DropReason::no_bound_fits) - unfit_before, fits ? 0 : 1);
    }
}

TEST_P(AtEveryHop, ARetryMayPreemptOnlyWhileItsBoundStillFits) {
    const std::size_t from = GetParam() - 1;
    Rig rig(4);
    Sketch sketch = chain();
    for (FarWindow& window : sketch.link(from, from + 1, Use::down).windows) window.clear_length = 0;
    rig.start(sketch.plan);
    run_to_tick(rig, 0);
    // The hop is deaf for its first cycle's windows. The next cycle's would be in time, but with no time for retries.
    rig.schedule({.lasts = 21ms, .what = event::Loss{.drop = 1, .devices = {from + 1}}});
    rig.send(from, valve, {37ms + static_cast<int>(2 - from) * 6ms, 3, 0, Kind::command});
    rig.run_for(4ms);
    EXPECT_EQ(rig.drops(from, DropReason::no_bound_fits), 0);
    rig.run_for(300ms);
    EXPECT_EQ(rig.drops(from, DropReason::no_bound_fits), 1);
    EXPECT_EQ(rig.drops(from, DropReason::expired_in_mesh), 1);
    EXPECT_EQ(rig.sent.back().copies, 0);
}

INSTANTIATE_TEST_SUITE_P(Chain, AtEveryHop, testing::Values(1, 2, 3));

TEST(Forwarding, ACommandSpendsItsSlackOnWaitingForAClearWindow) {
    Rig rig(2);
    Sketch sketch(2);
    sketch.window(0, 1, Use::down, 30, 0, 0);
    sketch.window(0, 1, Use::down, 250, 0, 40);
    sketch.route(valve, {0, 1});
    rig.start(sketch.plan);
    run_to_tick(rig, 0);
    rig.send(0, valve, {250ms, 0, 0, Kind::command});
    rig.run_for(250ms);
    EXPECT_NEAR(to_ms(rig.sent.back().arrived.value() - rig.sent.back().at), 26, 2);
}

TEST(Forwarding, AReadingLeavesItsParentForAWayWhoseBoundFits) {
    Rig rig(4);
    Sketch sketch = chain();
    sketch.window(2, 0, Use::alternate, 60, 30, 40, 1);
    rig.start(sketch.plan);
    run_to_tick(rig, 280);
    rig.send(2, level, {.deadline = 45ms, .q_class = 0});
    rig.run_for(16ms);
    EXPECT_TRUE(rig.sent.back().arrived);
    EXPECT_EQ(rig.drops(2, DropReason::no_bound_fits), 0);
}

TEST(Forwarding, ASlowSensorWhoseBoundDoesNotFitIsCarriedButNotVouchedFor) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Loss{.drop = 0.3, .devices = {0}}});
    rig.repeat(23ms, 10s, [&] { rig.send(leaf, level, {.deadline = 1s}); });
    Duration deadline = assess(rig, leaf, sensor(1s)).bound.value();
    EXPECT_EQ(assess(rig, leaf, sensor(deadline)).strict_verdict, Verdict::fits);
    while (assess(rig, leaf, sensor(deadline)).bound <= deadline) deadline -= 1ms;
    const PathReport path = assess(rig, leaf, sensor(deadline));
    EXPECT_NE(path.strict_verdict, Verdict::fits);
    EXPECT_EQ(path.verdict, Verdict::fits);

    // The least deadline that is vouched for is kept.
    rig.repeat(23ms, 30s, [&] { rig.send(leaf, pressure, {.deadline = deadline + 1ms}); });
    EXPECT_GE(rig.on_time(pressure), 0.95);
}

TEST(Forwarding, AReadingsBoundFollowsAHopThatItCannotSee) {
    Rig rig(4);
    rig.start(chain().plan);
    const auto offer = [&] { rig.send(leaf, level, {.deadline = 1s}); };
    rig.repeat(23ms, 4s, offer);
    const PathReport calm = assess(rig, leaf, sensor(100ms));
    EXPECT_EQ(calm.verdict, Verdict::fits);
    EXPECT_EQ(std::pair(calm.hops, calm.via), std::pair(std::uint8_t{3}, node(2)));
    EXPECT_EQ(assess(rig, leaf, sensor(20ms)).verdict, Verdict::path_too_slow);
    EXPECT_EQ(assess(rig, leaf, sensor(55ms)).verdict, Verdict::fits);

    rig.schedule({.what = event::Loss{.drop = 0.3, .devices = {0}}});
    rig.repeat(23ms, 6s, offer);
    const PathReport lossy = assess(rig, leaf, sensor(85ms));
    EXPECT_EQ(lossy.strict_verdict, Verdict::busy_relay);
    EXPECT_NE(assess(rig, leaf, sensor(55ms)).verdict, Verdict::fits) << "a quarter could be late";
    FlowSpec fast = sensor(85ms);
    fast.period = 50ms;
    EXPECT_EQ(assess(rig, leaf, fast).verdict, Verdict::fits) << "its own messages will tell";
    EXPECT_EQ(assess(rig, leaf, fast).bound, lossy.bound);
    rig.repeat(23ms, 30s, [&] { rig.send(leaf, pressure, {.deadline = assess(rig, leaf, sensor(1s)).bound.value()}); });
    EXPECT_GE(rig.on_time(pressure), 0.95);
}

TEST(Forwarding, AReadingsBoundIsTrueAndTightWhereFramesAndAcknowledgementsAreLost) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Loss{.drop = 0.1, .devices = {0, 2}}});
    rig.repeat(47ms, 10s, [&] { rig.send(leaf, valve, {.deadline = 1s}); });
    const auto bound = [&] { return assess(rig, leaf, sensor(1s)).bound.value(); };
    rig.repeat(47ms, 100s, [&] { rig.send(leaf, pressure, {.deadline = bound()}); });
    rig.repeat(47ms, 100s, [&] { rig.send(leaf, level, {.deadline = scaled(bound(), 0.75)}); });
    EXPECT_GE(rig.on_time(pressure), 0.95);
    EXPECT_LT(rig.on_time(level), 0.95);
}

TEST(Forwarding, ACommandsBoundFollowsAHopThatItsGatewayCannotSee) {
    Rig rig(4);
    rig.valves[valve] = {.id = valve, .direction = Direction::down, .period = 1s, .deadline = 100ms, .q = 0.99};
    rig.start(chain().plan);
    const auto offer = [&] { rig.send(0, valve, {500ms, 2, 0, Kind::command}); };
    rig.repeat(47ms, 4s, offer);
    EXPECT_EQ(rig.ways_down[valve].value().verdict, Verdict::fits);
    rig.schedule({.what = event::Loss{.drop = 0.7, .devices = {leaf}}});
    rig.repeat(47ms, 6s, offer);
    EXPECT_NE(rig.ways_down[valve].value().verdict, Verdict::fits);

    rig[0].set_serving(rig.now(0), false);
    rig.run_for(1ms);
    EXPECT_FALSE(rig.ways_down[valve]);
}

TEST(Overload, SpareAndLesserMessagesCostNoPromise) {
    for (const Kind kind : {Kind::spare_reading, Kind::reading}) {
        Rig rig(4);
        rig.start(chain().plan);
        rig.repeat(20ms, 5s, [&] {
            rig.send(leaf, level, {.deadline = 120ms, .priority = 1});
            for (int count = 0; count < 8; ++count) rig.send(2, pressure, {100ms, 0, 3, kind});
        });
        EXPECT_EQ(rig.on_time(level), 1);
        EXPECT_LT(rig.on_time(pressure), 0.7);
        EXPECT_GT(rig.on_time(pressure), 0.1) << "they take the room that is left";
    }
}

TEST(Overload, AReadingThatKeepsALeaseIsPromptHoweverLongItsDeadline) {
    Rig rig(4);
    rig.start(chain().plan);
    int turn = 0;
    rig.repeat(20ms, 8s, [&] {
        if (++turn % 60 == 0) rig.send(leaf, level, {.deadline = 4s, .priority = 3, .kind = Kind::vital_reading});
        for (int count = 0; count < 8; ++count) rig.send(2, static_cast<FlowId>(10 + count), {150ms, 0, 2});
    });
    for (const Rig::Sent& sent : rig.sent) {
        if (sent.flow != level) continue;
        EXPECT_LT(sent.arrived.value() - sent.at, timing::notice - timing::heartbeat_gap);
    }
}

TEST(Overload, ARelayShedsTheLastRanksAtTheirSourcesAndTakesThemBack) {
    Rig rig(4);
    Sketch sketch = chain();
    sketch.plan[1].links.front().appointments.front().length = 36;
    rig.start(sketch.plan);
    std::vector<FlowSpec> flows;
    for (std::uint16_t id = 0; id < 24; ++id) flows.push_back(sensor(250ms, id < 4 ? 1 : 2, FlowId{id}));
    const auto is_shed = [&](const FlowSpec& flow) { return assess(rig, 2, flow).verdict == Verdict::shed; };
    std::size_t turn = 0;
    const auto offer = [&] {
        const FlowSpec& flow = flows[turn++ % flows.size()];
        if (!is_shed(flow)) rig.send(2, flow.id, {.priority = flow.priority});
    };
    rig.repeat(5ms, 2s, offer);
    rig.repeat(5ms, 2s, offer);
    const TrueTime settled = rig.air.now();
    rig.repeat(5ms, 2s, offer);
    EXPECT_THAT(std::ranges::count_if(flows, is_shed), testing::AllOf(testing::Gt(4), testing::Lt(20)));
    for (const FlowSpec& flow : std::span(flows).first(4)) EXPECT_EQ(rig.on_time(flow.id, settled), 1);
    rig.run_for(60s);
    EXPECT_EQ(std::ranges::count_if(flows, is_shed), 0);
}

TEST(Overload, ARelayShedsNothingForReadingsThatHadRoomForEveryTry) {
    Rig rig(4);
    rig.start(chain().plan);
    rig.schedule({.what = event::Loss{.drop = 0.15, .devices = {0}}});
    std::vector<FlowSpec> flows;
    for (std::uint16_t id = 0; id < 24; ++id) flows.push_back(sensor(250ms, 2, FlowId{id}));
    std::size_t turn = 0;
    rig.repeat(6ms, 20s, [&] { rig.send(1, flows[turn++ % flows.size()].id, {.deadline = 50ms, .priority = 2}); });
    EXPECT_LT(rig.on_time(flows.front().id), 0.97) << "some are lost";
    for (const FlowSpec& flow : flows) EXPECT_NE(assess(rig, 1, flow).verdict, Verdict::shed);
}

TEST(MergedTags, FitMoreInAFrameAndSpareTheOthersOfAForgery) {
    Rig rig(2);
    Sketch sketch(2);
    sketch.appoint(1, 0, 100, 0);
    rig.start(sketch.plan);
    const auto offer = [&] {
        // Single tags leave room for eight.
        for (std::uint16_t flow = 0; flow < 9; ++flow) rig.send(1, FlowId{flow}, {});
    };
    rig.repeat(33ms, 5s, offer);
    EXPECT_EQ(rig.on_time(level), 1);
    rig.forged = pressure;
    rig.repeat(33ms, 1s, offer);
    EXPECT_GT(rig.drops(0, DropReason::bad_tag), 0);
    const TrueTime since = rig.air.now();
    rig.repeat(33ms, 2s, offer);
    EXPECT_EQ(rig.on_time(level, since), 1);
}

}  // namespace
}  // namespace punctual::mesh
