// The primary loses its link to one gateway, which still reaches the others and the standby.
#include <gtest/gtest.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/first_seed.hpp"

namespace punctual {
namespace {

struct Readings final : ControlListener {
    void on_reading(const Reading& /*reading*/) override { ++count; }
    int count = 0;
};

class CutLink : public testing::Test {
protected:
    /// Gateway 2 stands this far from the others, with a sensor. Counts 200 readings, from `wait` after the cut.
    void run(double distance, Duration wait = 10s) {
        sim::PlantBuilder builder;
        RadioSettings& radio = builder.plant.radio;
        radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
        for (const double east : {0., -5., distance}) builder.add_device(Role::gateway, {east, 0});
        builder.add_flow(builder.add_device(Role::sensor, {distance + beyond, 0}),
                         {.period = 100ms, .deadline = 200ms, .q = 0.9});
        builder.add_flow(builder.add_device(Role::actuator, {-5, -8}),
                         {.direction = Direction::down, .period = 250ms, .deadline = 200ms, .q = 0.9});
        for (const Position& place : movers) builder.add_device(Role::repeater, place);
        sim::Simulation simulation(builder.plant, Scenario{.duration = 200s, .seed = first_seed()}, {});
        sim::ControllerNode& standby = simulation.add_controller({.name = "standby", .role = ControllerRole::standby});
        simulation.run_for(50s);
        standby.act([](ControlPort& port) { port.open(FlowId{0}); });
        admitted_before = simulation.controller().controller().status(FlowId{0}).state == FlowState::admitted;
        std::ignore =
            simulation.network().partition({{&simulation.controller().port(), 0}, {&simulation.gateway(2).port(), 1}});
        simulation.run_for(wait);
        simulation.controller().act([&](ControlPort& port) { port.subscribe(at_primary); });
        standby.act([&](ControlPort& port) { port.subscribe(at_standby); });
        simulation.run_for(20s);
        serving = simulation.gateway(2).gateway().counters().serving;
    }

    double beyond = 8;             ///< From gateway 2 to its sensor.
    std::vector<Position> movers;  ///< Further devices of its cell.
    Readings at_primary;
    Readings at_standby;
    bool admitted_before = false;
    bool serving = false;
};

TEST_F(CutLink, ACellWithNoOtherGatewayGoesOnDeliveringToTheStandby) {
    run(500);
    EXPECT_GE(at_standby.count, 195);
}

TEST_F(CutLink, ACellWithAnotherGatewayMovesToThePrimaryAndStays) {
    run(15);
    EXPECT_GE(at_primary.count, 195);
    EXPECT_FALSE(serving);
}

TEST_F(CutLink, ACellWithNoOtherGatewayLosesNoReadingsAtTheCut) {
    run(500, 0s);
    EXPECT_GE(at_standby.count, 195);
}

TEST_F(CutLink, AFarDeviceWithNoOtherGatewayGoesOnDeliveringIfItIsAloneInItsCell) {
    beyond = 30;
    run(40, 40s);
    EXPECT_GE(at_standby.count, 195);
}

TEST_F(CutLink, ADeviceWithNoOtherGatewayGoesOnDeliveringIfMostOfItsCellCanMove) {
    // It stands 30 m beyond gateway 2, and these 20 m before it.
    movers = {{20, 0}, {20, 1}, {20, 2}};
    beyond = 30;
    run(40, 40s);
    ASSERT_TRUE(admitted_before);
    EXPECT_GE(at_standby.count, 195);
}

}  // namespace
}  // namespace punctual
