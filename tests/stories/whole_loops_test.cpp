#include <gmock/gmock.h>

#include <algorithm>

#include "punctual/sim/controller_node.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual {
namespace {

using testing::AnyOf;
using testing::Each;

constexpr int loops = 8;
constexpr int whole = 3;  ///< The flows of a loop.

std::vector<int> admitted_by_loop(sim::Simulation& simulation, Duration at) {
    simulation.run_until(TrueTime{at});
    std::vector<int> admitted(loops);
    for (std::uint16_t flow = 0; flow < loops * whole; ++flow) {
        if (simulation.controller().controller().status(FlowId{flow}).state == FlowState::admitted)
            ++admitted[flow % loops];
    }
    return admitted;
}

TEST(LoopsOnAPathWithRoomForSome, LeaveAndReturnAsWholes) {
    sim::PlantBuilder builder;
    builder.plant.radio.path_loss_exponent = 8;
    builder.plant.radio.shadowing_db = 0;
    builder.plant.radio.channel_spread_db = 1;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::repeater, {3.6, 0});
    const std::size_t sensor = builder.add_device(Role::sensor, {7.2, 0});
    event::Alarm alarm{.period = 50ms};
    FlowSpec spec{.period = 500ms, .min_period = alarm.period, .deadline = 500ms, .q = 0.8, .payload_bytes = 24};
    for (int flow = 0; flow < loops * whole; ++flow) {
        spec.loop = 1 + flow % loops;
        alarm.flows.push_back(builder.add_flow(sensor, spec));
    }
    sim::Simulation simulation(builder.plant, {.duration = 130s, .events = {{30s, 60s, alarm}}});

    ASSERT_THAT(admitted_by_loop(simulation, 30s), Each(whole));
    int looks_with_a_part = 0;
    for (Duration at = 50s; at < 90s; at += 1s) {
        const std::vector admitted = admitted_by_loop(simulation, at);
        ASSERT_THAT(admitted, testing::IsSupersetOf({0, whole})) << "some loops, but not all, have room";
        looks_with_a_part += testing::Value(admitted, Each(AnyOf(0, whole))) ? 0 : 1;
    }
    // Each flow has its own mark and its own trial, so a loop takes a moment to leave or return.
    EXPECT_LE(looks_with_a_part, 4);
    EXPECT_THAT(admitted_by_loop(simulation, 120s), Each(whole));
}

}  // namespace
}  // namespace punctual
