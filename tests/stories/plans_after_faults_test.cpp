#include "punctual/swarm/installer.hpp"
#include "stories/story.hpp"
#include "support/seed_gates.hpp"

namespace punctual {
namespace {

class PlansAfterFaults : public Story {
protected:
    /// The valve has a way of two hops through the relay, and a longer one round it.
    void two_ways() {
        two_gateways();
        relay = device_of(flow(1, 0, command));
        repeater(0.2, 0.95);
        repeater(1, 1.5);
        repeater(1.8, 0.95);
        valve = flow(2, 0, command);
    }

    std::size_t relay = 0;
    FlowId valve{};
};

TEST_F(PlansAfterFaults, UseARelayThatLostFramesOnlyDuringTheSurvey) {
    two_ways();
    happens(0s, 20s, event::Loss{.drop = 0.5, .devices = {relay}});
    begin(83s);
    run_until(30s);
    const int first_hops = status(valve).hops;
    run_until(80s);
    const int hops = status(valve).hops;
    end();
    expect_on_most_seeds(first_hops, wrong_on_1_in_100, {.right = testing::Gt(2), .at_worst = 2});
    expect_on_most_seeds(hops, wrong_on_3_in_100, {.right = 2, .at_worst = 4});
}

TEST_F(PlansAfterFaults, DoNotWaitForADeadRelay) {
    two_ways();
    const FlowId behind_the_revoked = flow(0, -2, reading);
    repeater(0, -1);
    happens(20s, 1h, event::PowerOff{{relay}});
    sim::Simulation& simulation = begin(53s);
    run_until(31s);
    Directory changed = trial.plant.directory;
    ++changed.version;
    changed.devices.pop_back();
    simulation.controller().act([&](ControlPort& port) { port.propose(changed); });
    end();
    EXPECT_GE(arrived(behind_the_revoked, 26s, 30s), 0.9);
    EXPECT_EQ(arrived(behind_the_revoked, 37s, 50s), 0);
}

TEST_F(PlansAfterFaults, KeepADeviceThatJoinsWhileANewHopKeyIsOnItsWay) {
    two_gateways();
    repeater(1, 0);
    const std::size_t replaced = repeater(0, 1);
    const FlowId newcomer = flow(2, 0, reading);
    happens(0s, 21s, event::PowerOff{{device_of(newcomer)}});
    // The key waits for this one's confirmation.
    happens(20s, 1h, event::PowerOff{{replaced}});
    swarm::Installer installer(begin(63s));
    run_until(20s);
    installer.replace(replaced);
    end();
    EXPECT_TRUE(held(newcomer, 31s, 60s));
}

// Each turn revokes a spare repeater and changes another flow, so the new plan has other slots and another key.
TEST_F(PlansAfterFaults, KnownIssueAFewSilenceABystanderAsTheyStart) {
    constexpr int turns = 25;
    constexpr Duration turn = 6s;
    gateway(0, 0);
    gateway(1, 0);
    gateway(0, 1);
    std::vector<FlowId> sensors;
    sensors.reserve(8);
    for (int place = 0; place < 8; ++place)
        sensors.push_back(flow(0.8 + 0.02 * place, 0.95 - 0.02 * place, fast_reading));
    flow(0, -0.5, reading);
    for (int spare = 0; spare < turns; ++spare) repeater(0, -0.5);
    sim::Simulation& simulation = begin(23s + turns * turn);
    Directory changed = trial.plant.directory;
    for (int place = 0; place < turns; ++place) {
        run_until(20s + place * turn);
        ++changed.version;
        changed.devices.pop_back();
        changed.flows.back().spec.min_period -= 1ms;
        simulation.controller().act([&](ControlPort& port) { port.propose(changed); });
    }
    end();
    double silences = 0;
    for (Duration at = 20s; at < 20s + turns * turn; at += 500ms)
        silences += least_arrived(sensors, at, at + 500ms) == 0 ? 1 : 0;
    expect_on_most_seeds(silences, {.seeds = 6, .most_wrong = 2, .more_per_wrong = 4},
                         {.right = testing::Le(3), .at_worst = testing::Le(12)});
    expect_on_some_seeds(silences, {.seeds = 1, .most_wrong = 1}, {.right = 0, .at_worst = testing::Le(12)}, 50);
}

class LastGateway : public Story, public testing::WithParamInterface<int> {};

TEST_P(LastGateway, DiesAfterItHasGivenItsPeersTheTimeButNotThePlans) {
    two_gateways();
    const std::size_t last = gateway(0, 0.1);
    const FlowId sensor = flow(1, 0, reading);
    happens(10s, 1s, event::PowerOff{{0, 1}});
    happens(11s + GetParam() * 1ms, 1s, event::PowerOff{{last}});
    begin(53s);
    end();
    EXPECT_TRUE(held(sensor, 40s, 50s));
}

INSTANTIATE_TEST_SUITE_P(MillisecondsAfterTheirStart, LastGateway, testing::Values(10, 70, 130));

}  // namespace
}  // namespace punctual
