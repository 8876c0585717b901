#include "stories/story.hpp"

namespace punctual {
namespace {

using swarm::Mishap;

constexpr FlowSpec strict_reading{.period = 250ms, .deadline = 250ms, .q = 0.99};
constexpr FlowSpec strict_command{.direction = Direction::down, .period = 100ms, .deadline = 100ms, .q = 0.99};

class Budgets : public Story {
protected:
    void cut_off(FlowId flow, std::initializer_list<Duration> times) {
        for (const Duration at : times) happens(at, 2s, event::Obstruct{{device_of(flow)}, 120});
    }
    /// The controller and these gateways lose power at 60 s, and the gateways their disks.
    FlowId lose_disks(const DeviceIndexes& gateways) {
        for (int i = 0; i < 3; ++i) gateway(0, 0);
        const FlowId sensor = flow(1, 0, fast_reading);
        cut_off(sensor, {30s});
        happens(60s, 2s, event::PowerOff{gateways, event::PowerOff::Disk::empty});
        trial.mishaps.push_back({Mishap::Kind::controller_off, 60s, 3s});
        return sensor;
    }
};

// The valve stays with the older controller and misses, and then goes to the newer one and misses again.
TEST_F(Budgets, TwoControllersThatCannotHearEachOtherShareOneWindow) {
    two_gateways();
    gateway(2, 0);
    gateway(2, 0);
    const FlowId valve = flow(1, 0, strict_command);
    trial.standby = true;
    happens(1ms, 75s, event::Obstruct{{2, 3}, 120});
    happens(30s, 90s, event::Partition{{{{0, 1}, true}, {{2, 3}}}});
    trial.mishaps.push_back({Mishap::Kind::standby_apart, 30s, 90s, 0, {0, 1}});
    cut_off(valve, {35s, 105s});
    happens(75s, 45s, event::Obstruct{{0, 1}, 120});
    begin(123s);
    end();
}

// The primary's last word before the restart is `other_controller`, and it is pending from then until it has budget.
TEST_F(Budgets, APendingPrimarysCommandsAgeItsStandbysMisses) {
    two_gateways();
    const FlowId valve = flow(1, 0, {.direction = Direction::down, .period = 50ms, .deadline = 100ms, .q = 0.99});
    trial.standby = true;
    trial.mishaps = {{Mishap::Kind::controller_off, 20s, 5s},
                     {Mishap::Kind::controller_off, 60s, 2s},
                     {Mishap::Kind::standby_off, 60s, 4s}};
    happens(60s, 2s, event::PowerOff{{0, 1}});
    cut_off(valve, {40s, 50s, 160s});
    begin(173s);
    end();
    EXPECT_TRUE(held(valve, 159s, 160s));
}

TEST_F(Budgets, AControllerThatRestartsWithTheOtherHalfOfTheGatewaysKeepsTheWindow) {
    for (int i = 0; i < 4; ++i) gateway(0, 0);
    const FlowId sensor = flow(1, 0, strict_reading);
    happens(15s, 80s, event::PowerOff{{2, 3}});
    cut_off(sensor, {30s, 50s, 130s, 160s});
    trial.mishaps.push_back({Mishap::Kind::controller_off, 94s, 3s});
    happens(94s, 100s, event::PowerOff{{0, 1}});
    begin(193s);
    end();
}

/// The controller exits, the gateways' clocks step forward, and all gateways restart before the next controller starts.
class SteppedClocks : public Story {
protected:
    int charged_if_the_controller_exits(Duration after_a_reading) {
        two_gateways();
        constexpr FlowSpec spec{.period = 20s, .deadline = 1s, .q = 0.999};
        const std::size_t relay = repeater(1, 0);
        const FlowId sensor = flow(2, 0, spec);
        sim::Simulation& simulation = begin(200s);
        run_until(80s);
        const Duration ends = messages(sensor).back().sent.time_since_epoch() + spec.period + after_a_reading;
        run_until(ends - 10ms);
        simulation.station(relay).pause();
        run_until(ends);
        EXPECT_EQ(status(sensor).state, FlowState::admitted);
        simulation.controller().act([](ControlPort& port) { dynamic_cast<Controller&>(port).wind_up(port.now()); });
        run_until(ends + 150ms);
        simulation.controller().power_off();
        for (const std::size_t index : simulation.gateways()) simulation.gateway(index).step_time_of_day(6s);
        run_until(ends + 400ms);
        simulation.station(relay).resume();
        run_until(ends + 10s);
        for (const std::size_t index : simulation.gateways()) simulation.gateway(index).power_off();
        run_until(ends + 11s);
        for (const std::size_t index : simulation.gateways()) simulation.gateway(index).power_on();
        simulation.controller().power_on();
        run_until(190s);
        return status(sensor).budget - status(sensor).budget_left;
    }
};

// Its row is dated by the stepped clocks, so it seems to have been sent after the promise had ended.
TEST_F(SteppedClocks, KeepTheMissOfAReadingThatWasOnItsWay) { EXPECT_EQ(charged_if_the_controller_exits(1ms), 1); }

TEST_F(SteppedClocks, GiveBackAMissThatWasOnlyAssumed) { EXPECT_EQ(charged_if_the_controller_exits(4s), 0); }

TEST_F(Budgets, OneLostDiskCostsNoBudget) {
    const FlowId sensor = lose_disks({0});
    begin(93s);
    run_until(59s);
    const int before = status(sensor).budget_left;
    run_until(89s);
    EXPECT_LE(status(sensor).budget_left, before);
    EXPECT_GE(status(sensor).budget_left, before - 41);
    end();
}

TEST_F(Budgets, WithAllDisksLostItCountsAsSpentForOneWindow) {
    const FlowId sensor = lose_disks({0, 1, 2});
    trial.mishaps.push_back({Mishap::Kind::controller_off, 120s, 1s});
    begin(193s);
    run_until(155s);
    EXPECT_EQ(status(sensor).budget_left, 0);
    EXPECT_NE(status(sensor).state, FlowState::admitted);
    end();
    EXPECT_TRUE(held(sensor, 185s, 190s));
}

}  // namespace
}  // namespace punctual
