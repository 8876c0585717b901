#include <gmock/gmock.h>

#include <set>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::sim {
namespace {

struct Hops : testing::Test, Tap {
    void on_hop(TrueTime /*now*/, RadioPlace place, Address to, const mesh::Message& message) override {
        if (message.goes_down()) commands.emplace(place.device, number(to));
        if (message.is_reading()) readings.emplace(place.device, number(to));
    }

    std::set<std::pair<std::size_t, std::size_t>> commands;
    std::set<std::pair<std::size_t, std::size_t>> readings;
};

// `plan` finds the relays that a flow depends on in this way.
TEST_F(Hops, ShowTheRepeaterThatReadingsAndCommandsPass) {
    PlantBuilder builder;
    // One step is a good link, and two are none.
    constexpr double step_m = 3.6;
    builder.plant.radio.path_loss_exponent = 8;
    builder.plant.radio.shadowing_db = 0;
    builder.plant.radio.channel_spread_db = 1;
    const std::size_t gateway = builder.add_device(Role::gateway, {0, 0});
    const std::size_t other_gateway = builder.add_device(Role::gateway, {-step_m, 0});
    const std::size_t repeater = builder.add_device(Role::repeater, {step_m, 0});
    const std::size_t device = builder.add_device(Role::actuator, {2 * step_m, 0});
    builder.add_flow(device, {.period = 250ms, .deadline = 250ms, .q = 0.9});
    builder.add_flow(device, {.direction = Direction::down, .period = 250ms, .deadline = 250ms, .q = 0.9});
    Simulation(builder.plant, {}, {.taps = {this}}).run_for(30s);

    EXPECT_THAT(readings, testing::IsSupersetOf({std::pair(device, repeater), std::pair(repeater, gateway)}));
    EXPECT_THAT(commands, testing::IsSupersetOf({std::pair(gateway, repeater), std::pair(repeater, device)}));
    EXPECT_FALSE(readings.contains({device, other_gateway}));
}

}  // namespace
}  // namespace punctual::sim
