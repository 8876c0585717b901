// An observer's own stall, and news that is old or second-hand, are no facts about the plant.
#include <gmock/gmock.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/first_seed.hpp"
#include "support/known_issue.hpp"

namespace punctual {
namespace {

using enum FlowState;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Told final : ControlListener {
    void on_status(const FlowStatus& status) override { of[status.flow].push_back(status); }
    /// Without repeats.
    std::vector<FlowState> states(FlowId flow) {
        std::vector<FlowState> found;
        for (const FlowStatus& status : of[flow]) {
            if (found.empty() || found.back() != status.state) found.push_back(status.state);
        }
        return found;
    }
    std::map<FlowId, std::vector<FlowStatus>> of;
};

class Observers : public testing::Test {
protected:
    static constexpr FlowId sensor{0};
    static constexpr FlowId valve{1};
    static constexpr std::size_t sensor_device = 3;
    static constexpr std::size_t valve_device = 4;

    Observers() {
        RadioSettings& radio = builder.plant.radio;
        radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
        for (const double east : {0, -3, -6}) builder.add_device(Role::gateway, {east, 0});
        builder.add_flow(builder.add_device(Role::sensor, {0, 8}), {.period = 250ms, .deadline = 200ms, .q = 0.9});
        builder.add_flow(builder.add_device(Role::actuator, {0, -8}),
                         {.direction = Direction::down, .period = 250ms, .deadline = 200ms, .q = 0.95});
    }

    [[nodiscard]] const std::string& name_of(std::size_t device) const {
        return builder.plant.directory.devices.at(device).name;
    }
    /// Up to 50 s.
    void begin(std::vector<Event> events = {}) {
        simulation.emplace(builder.plant,
                           Scenario{.duration = 200s, .seed = first_seed(), .events = std::move(events)});
        simulation->run_for(50s);
        simulation->controller().act([&](ControlPort& port) { port.subscribe(stated); });
    }
    /// Takes 1 s.
    sim::ControllerNode& join(const ControllerConfig& config, Told& told) {
        sim::ControllerNode& node = simulation->add_controller(config);
        simulation->run_for(1s);
        node.act([&](ControlPort& port) {
            port.subscribe(told);
            for (const FlowEntry& flow : port.directory().flows) port.open(flow.spec.id);
        });
        return node;
    }
    /// Takes 9 s, by when all is admitted.
    sim::ControllerNode& observe(bool mirror) {
        sim::ControllerNode& node = join({.name = "watch", .role = ControllerRole::observer, .mirror = mirror}, seen);
        simulation->run_for(8s);
        for (const FlowId flow : {sensor, valve}) EXPECT_EQ(node.controller().status(flow).state, admitted);
        seen.of.clear();
        return node;
    }
    void pause(sim::Process& process, Duration duration) {
        process.pause();
        simulation->run_for(duration);
        process.resume();
    }
    /// When it goes on, it reads the observer's socket first, so that it passes on what lay in the controller's.
    void pause_a_gateway(Duration duration) {
        sim::GatewayNode& gateway = simulation->gateway(2);
        const std::size_t unread =
            simulation->network().partition({{&simulation->controller().port(), 0}, {&gateway.port(), 1}}, true);
        pause(gateway, duration);
        simulation->run_for(10ms);
        simulation->network().heal(unread);
    }
    /// A relay of this role, which is the only way for the two sensors that are added after it.
    std::size_t add_branch(Role role) {
        const std::size_t relay = builder.add_device(role, {30, 0});
        for (const double north : {-12, 12})
            builder.add_flow(builder.add_device(Role::sensor, {58, north}),
                             {.period = 1s, .deadline = 500ms, .q = 0.9});
        if (role == Role::sensor) builder.add_flow(relay, {.period = 1s, .deadline = 500ms, .q = 0.9});
        return relay;
    }
    std::size_t blamed_for(FlowId flow) { return number(stated.of.at(flow).back().blame.value()); }

    sim::PlantBuilder builder;
    Told stated;
    Told seen;
    Told others;
    std::optional<sim::Simulation> simulation;
};

TEST_F(Observers, AWatchersOwnStallIsNoMark) {
    begin();
    pause(observe(true), 5s);
    simulation->run_for(15s);
    ASSERT_THAT(stated.of, IsEmpty());
    for (const FlowId flow : {sensor, valve}) {
        EXPECT_THAT(seen.states(flow), ElementsAre(pending, admitted));
        EXPECT_THAT(seen.of[flow].at(0).reason, testing::HasSubstr("fell behind"));
    }
}

TEST_F(Observers, AWatcherThatStalledStillHearsOfARealMark) {
    begin({{60s, {}, event::PowerOff{{sensor_device}}}});
    pause(observe(true), 5s);
    simulation->run_for(2300ms);
    EXPECT_THAT(seen.states(sensor), ElementsAre(pending, degraded));
    EXPECT_EQ(seen.of[sensor].back().reason, stated.of[sensor].back().reason);
}

TEST_F(Observers, ThatHearOneGatewayOfThreeGetTheControllersMarksAtOnce) {
    for (int i = 0; i < 18; ++i)
        builder.add_flow(builder.add_device(Role::sensor, {-3, 1. + i / 2.}), {.period = 1s, .deadline = 1s, .q = 0.9});
    begin();
    std::array<Told, 3> watchers;
    for (std::size_t heard = 0; heard < watchers.size(); ++heard) {
        sim::ControllerNode& watcher =
            join({.name = "watch" + std::to_string(heard), .role = ControllerRole::observer, .mirror = true},
                 watchers.at(heard));
        std::ignore = simulation->network().partition({{&watcher.port(), 0},
                                                       {&simulation->gateway((heard + 1) % 3).port(), 1},
                                                       {&simulation->gateway((heard + 2) % 3).port(), 1}});
    }
    simulation->run_for(15s);
    // Only the controller knows of these marks.
    simulation->controller().act([](ControlPort& port) {
        for (const FlowEntry& flow : port.directory().flows) {
            if (flow.spec.direction == Direction::up) dynamic_cast<Controller&>(port).queued(flow.spec.id, 1000);
        }
    });
    simulation->run_for(400ms);
    ASSERT_GT(stated.of.size(), 10);
    for (Told& watcher : watchers) {
        for (const auto& [flow, statuses] : stated.of)
            EXPECT_EQ(watcher.of.at(flow).back().state, statuses.back().state);
    }
}

TEST_F(Observers, AFlowThatReturnsIsNotAdmittedOnItsKeepersWordFromBefore) {
    begin();
    sim::ControllerNode& watcher = observe(true);
    const auto put_in_force = [&](Directory lists) {
        lists.version = watcher.controller().directory().version + 1;
        simulation->controller().act([&](ControlPort& port) { port.propose(lists); });
        simulation->run_for(1s);
    };
    const Directory whole = watcher.controller().directory();
    Directory without = whole;
    without.flows.erase(without.flows.begin());
    put_in_force(without);
    put_in_force(whole);
    watcher.act([&](ControlPort& port) { port.open(sensor); });
    EXPECT_EQ(watcher.controller().status(sensor).state, pending);
}

TEST_F(Observers, AValveThatReturnsIsNotAdmittedOnItsControllersClaimFromBefore) {
    begin();
    // The scenario's own application would go on commanding a valve that is off the lists.
    simulation->controller().power_off();
    sim::ControllerNode& holder = join({.name = "holder"}, others);
    sim::ControllerNode& observer = observe(false);
    const auto put_in_force = [&](Directory lists) {
        lists.version = observer.controller().directory().version + 1;
        holder.act([&](ControlPort& port) { port.propose(lists); });
        simulation->run_for(300ms);
        ASSERT_EQ(observer.controller().directory().version, lists.version);
    };
    const Directory whole = observer.controller().directory();
    Directory without = whole;
    without.flows.pop_back();
    put_in_force(without);
    put_in_force(whole);
    for (sim::ControllerNode* node : {&observer, &holder}) node->act([&](ControlPort& port) { port.open(valve); });
    simulation->run_for(10s);
    EXPECT_THAT(seen.states(valve), ElementsAre(closed, pending, admitted));
}

TEST_F(Observers, WhatWasStatedBeforeAFlowWasOpenedIsToldAtOnce) {
    for (int i = 0; i < 18; ++i)
        builder.add_flow(builder.add_device(Role::sensor, {-3, 1. + i / 2.}), {.period = 1s, .deadline = 1s, .q = 0.9});
    begin();
    join({.name = "watch", .role = ControllerRole::observer, .mirror = true}, seen);
    simulation->run_for(1400ms);
    EXPECT_EQ(seen.of.size(), builder.plant.directory.flows.size());
}

TEST_F(Observers, ASecondPrimaryDoesNotHideTheMarkOfAValveThatItDoesNotHave) {
    begin({{70s, {}, event::PowerOff{{valve_device}}}});
    join({.name = "second"}, others);
    std::array<Told, 4> watchers;
    for (std::size_t i = 0; i < watchers.size(); ++i) {
        join({.name = "watch" + std::to_string(i), .role = ControllerRole::observer, .mirror = true}, watchers.at(i));
        simulation->run_for(130ms);
    }
    simulation->run_until(TrueTime{73s});
    for (Told& watcher : watchers) EXPECT_THAT(watcher.states(valve), ElementsAre(admitted, degraded));
}

TEST_F(Observers, ClaimsThatLayInAGatewaysSocketReadmitNothing) {
    begin({{60s, {}, event::PowerOff{{valve_device}}}});
    observe(false);
    pause_a_gateway(6s);
    simulation->run_for(5s);
    EXPECT_THAT(seen.states(valve), ElementsAre(degraded));
}

TEST_F(Observers, ClaimsThatLayInItsOwnSocketReadmitNothing) {
    begin({{60s, {}, event::PowerOff{{valve_device}}}});
    pause(observe(false), 6s);
    simulation->run_for(5s);
    EXPECT_THAT(seen.states(valve), ElementsAre(degraded));
}

TEST_F(Observers, StatusesThatLayInAGatewaysSocketReadmitNothing) {
    begin({{59600ms, {}, event::PowerOff{{sensor_device, valve_device}}}});
    observe(true);
    simulation->at(TrueTime{59600ms}, [&] { simulation->controller().pause(); });
    pause(simulation->gateway(2), 8s);
    simulation->run_for(5s);
    for (const FlowId flow : {sensor, valve}) EXPECT_THAT(seen.states(flow), ElementsAre(degraded));
}

TEST_F(Observers, ATakeoverIsAMarkOfTwoSeconds) {
    begin();
    observe(false);
    sim::ControllerNode& standby = join({.name = "standby", .role = ControllerRole::standby}, others);
    simulation->run_for(3s);
    simulation->controller().power_off();
    for (int i = 0; i < 60; ++i) {
        standby.act([&](ControlPort& port) {
            Payload payload;
            payload.resize(port.directory().flows[number(valve)].spec.payload_bytes);
            port.send(valve, payload, port.now());
        });
        simulation->run_for(250ms);
    }
    ASSERT_THAT(seen.states(valve), ElementsAre(degraded, admitted));
    EXPECT_NE(seen.of[valve].front().reason, "");
    EXPECT_GE(seen.of[valve].back().since - seen.of[valve].front().since, 2s);
}

TEST_F(Observers, ADeadValveKeepsItsReasonWhileANewControllerHasNone) {
    begin({{60s, {}, event::PowerOff{{valve_device}}}});
    observe(false);
    simulation->run_for(10s);
    ASSERT_EQ(seen.of.at(valve).back().cause, Cause::device_silent);
    seen.of.clear();
    simulation->controller().power_off();
    simulation->controller().power_on();
    simulation->run_for(5s);
    ASSERT_EQ(simulation->controller().controller().status(valve).state, pending);
    EXPECT_THAT(seen.of[valve], IsEmpty());
}

TEST_F(Observers, AValvesTermsAreThoseThatItsControllerPromises) {
    begin();
    const sim::ControllerNode& observer = observe(false);
    Directory changed = builder.plant.directory;
    ++changed.version;
    changed.flows[number(valve)].spec.deadline = 150ms;
    changed.flows[number(valve)].spec.q = 0.9;
    simulation->controller().act([&](ControlPort& port) { port.propose(changed); });
    simulation->run_for(2s);
    ASSERT_EQ(simulation->controller().controller().status(valve).deadline, 150ms);
    const FlowStatus shown = observer.controller().status(valve);
    EXPECT_EQ(shown.deadline, 150ms);
    EXPECT_EQ(shown.q, 0.9);
    EXPECT_EQ(shown.change_waiting, "");
}

TEST_F(Observers, AControllerThatWasPausedBlamesNoDeviceOrGateway) {
    begin();
    pause(simulation->controller(), 5s);
    simulation->run_for(1900ms);
    for (const FlowId flow : {sensor, valve}) {
        ASSERT_THAT(stated.states(flow), ElementsAre(degraded));
        for (const FlowStatus& mark : stated.of[flow]) EXPECT_EQ(mark.cause, Cause::no_gateway) << mark.reason;
    }
}

TEST_F(Observers, BlameMovesOnWhenARelayIsMended) {
    const std::size_t relay = add_branch(Role::sensor);
    begin({{60s, 20s, event::PowerOff{{relay}}}, {70s, {}, event::PowerOff{{relay + 1}}}});
    simulation->run_until(TrueTime{75s});
    for (const FlowId flow : {FlowId{2}, FlowId{3}}) EXPECT_EQ(blamed_for(flow), relay);
    simulation->run_until(TrueTime{120s});
    EXPECT_EQ(blamed_for(FlowId{2}), relay + 1);
}

TEST_F(Observers, AMarkIsNotBlamedOnTheLostGatewayOfAFarCell) {
    const std::size_t far = builder.add_device(Role::gateway, {500, 0});
    builder.add_flow(builder.add_device(Role::sensor, {500, 8}), {.period = 250ms, .deadline = 200ms, .q = 0.9});
    begin({{60s, {}, event::PowerOff{{far}}}, {62s, {}, event::PowerOff{{valve_device}}}});
    simulation->run_until(TrueTime{69s});
    EXPECT_EQ(blamed_for(FlowId{2}), far);
    ASSERT_THAT(stated.states(valve), ElementsAre(degraded));
    for (const FlowStatus& mark : stated.of[valve]) EXPECT_NE(mark.cause, Cause::gateway_lost) << mark.reason;
}

TEST_F(Observers, ARepeaterIsBlamedOnlyWhenAllThatItCarriedFellSilentTogether) {
    const std::size_t repeater = add_branch(Role::repeater);
    begin({{60s, 10s, event::PowerOff{{repeater + 1}}}, {130s, {}, event::PowerOff{{repeater}}}});
    simulation->run_until(TrueTime{69s});
    EXPECT_EQ(blamed_for(FlowId{2}), repeater + 1);
    simulation->run_until(TrueTime{145s});
    for (const FlowId flow : {FlowId{2}, FlowId{3}}) ASSERT_EQ(number(stated.of[flow].back().parent.value()), repeater);
    for (const FlowId flow : {FlowId{2}, FlowId{3}}) EXPECT_EQ(blamed_for(flow), repeater);
}

TEST_F(Observers, AValveThatDiesInACellThatTookDevicesInIsNotBlamedOnTheirGateway) {
    const std::size_t next_door = builder.add_device(Role::gateway, {25, 0});
    builder.add_flow(builder.add_device(Role::sensor, {27, 0}), {.period = 50ms, .deadline = 200ms, .q = 0.9});
    begin({{60s, {}, event::PowerOff{{next_door}}},
           {65s, {}, event::PowerOff{{valve_device}}},
           {0s, {}, event::Obstruct{{1, 2}, 100}}});
    simulation->run_until(TrueTime{69s});
    for (const FlowStatus& mark : stated.of.at(valve)) {
        EXPECT_NE(mark.cause, Cause::gateway_lost) << mark.reason;
        EXPECT_NE(mark.blame, static_cast<Address>(next_door)) << mark.reason;
        EXPECT_THAT(mark.reason, HasSubstr("possibly because gateway " + name_of(next_door)));
    }
}

TEST_F(Observers, TheRepeaterOfOneSilentDeviceIsNamedAsASuspect) {
    const std::size_t repeater = builder.add_device(Role::repeater, {30, 0});
    builder.add_flow(builder.add_device(Role::sensor, {60, 0}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    begin({{60s, {}, event::PowerOff{{repeater}}}});
    simulation->run_until(TrueTime{75s});
    EXPECT_THAT(stated.of.at(FlowId{2}).back().reason,
                HasSubstr("possibly because the repeater " + name_of(repeater) + " has failed"));
}

// A repeater sends nothing of its own, so the controller hears the same as if the sensor had failed.
TEST_F(Observers, LimitTheOnlyDeviceBehindADeadRepeaterIsBlamedInItsPlace) {
    const std::size_t repeater = builder.add_device(Role::repeater, {30, 0});
    builder.add_flow(builder.add_device(Role::sensor, {60, 0}), {.period = 1s, .deadline = 500ms, .q = 0.9});
    begin({{60s, {}, event::PowerOff{{repeater}}}});
    simulation->run_until(TrueTime{75s});
    const FlowStatus& mark = stated.of.at(FlowId{2}).back();
    ASSERT_EQ(mark.cause, Cause::device_silent);
    expect_known_issue(mark.blame, {.right = testing::Optional(builder.plant.directory.devices[repeater].address),
                                    .at_worst = testing::Optional(builder.plant.directory.devices.back().address)});
}

TEST_F(Observers, TheRepeaterOfDevicesThatFailTogetherIsOnlyASuspect) {
    const std::size_t repeater = builder.add_device(Role::repeater, {30, 0});
    event::PowerOff cut;
    for (int i = 0; i < 6; ++i) {
        cut.devices.push_back(builder.add_device(Role::sensor, {58, 0.1 * i}));
        builder.add_flow(cut.devices.back(), {.period = 1s, .deadline = 500ms, .q = 0.9});
    }
    begin({{60s, {}, cut}});
    simulation->run_until(TrueTime{75s});
    for (std::uint16_t flow = 2; flow < 8; ++flow) {
        const std::string& reason = stated.of.at(FlowId{flow}).back().reason;
        EXPECT_THAT(reason, HasSubstr("possibly"));
        EXPECT_THAT(reason, testing::Not(HasSubstr("so is " + name_of(repeater))));
    }
}

}  // namespace
}  // namespace punctual
