// A valve's verdict on a hop that loses commands. See journal/review-of-the-planned-link-layer.md.
#include "data_plane/plans.hpp"

namespace punctual::mesh {
namespace {

/// Of the commands to a valve of priority 1 that misses a third, the share that were sent while its bound fitted.
double share_said_to_fit(std::uint8_t earlier_priority) {
    constexpr FlowId other_valve{10};
    Rig rig(2);
    Sketch sketch(2);
    for (const Tick start : {0, 165}) sketch.window(0, 1, Use::down, start);
    for (const FlowId flow : {valve, other_valve}) sketch.route(flow, {0, 1});
    rig.valves[valve] = {
        .id = valve, .direction = Direction::down, .period = 1s, .deadline = 30ms, .q = 0.95, .priority = 1};
    rig.start(sketch.plan);
    rig.send(0, other_valve, {500ms, 1, earlier_priority, Kind::command});
    rig.run_for(1s);

    rig.schedule({.what = event::Loss{.drop = 0.5, .devices = {1}}});
    double fitting = 0;
    rig.repeat(47ms, 30s, [&] {
        const std::optional<PathReport>& path = rig.ways_down[valve];
        fitting += path && path->verdict == Verdict::fits ? 1 : 0;
        rig.send(0, valve, {30ms, 1, 1, Kind::command});
    });
    EXPECT_LT(rig.on_time(valve), 0.8);
    return fitting / static_cast<double>(rig.sent.size());
}

TEST(LostCommands, CostAValveItsVerdictWhateverElseTheHopHasCarried) {
    EXPECT_LT(share_said_to_fit(1), 0.25);
    EXPECT_LT(share_said_to_fit(0), 0.25);
}

}  // namespace
}  // namespace punctual::mesh
