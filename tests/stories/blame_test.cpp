#include <gmock/gmock.h>

#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/first_seed.hpp"

namespace punctual::blame_test {
namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

struct Marks final : ControlListener {
    void on_status(const FlowStatus& status) override {
        if (status.cause != Cause::none) of[status.flow].push_back(status);
    }
    std::map<FlowId, std::vector<FlowStatus>> of;
};

/// Gateways 0 and 1 stand together. Gateway 2 is far off, and is all that `remote`'s devices can hear.
class Blame : public testing::Test {
protected:
    Blame() {
        RadioSettings& radio = builder.plant.radio;
        radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
        for (const double east : {0, 5, 500}) builder.add_device(Role::gateway, {east, 0});
        const FlowSpec command{.direction = Direction::down, .period = 250ms, .deadline = 120ms, .q = 0.95};
        for (const double east : {0, 500}) {
            std::vector<FlowId>& flows = east > 0 ? remote : near;
            flows.push_back(add({east, 8}, {.period = 50ms, .deadline = 120ms, .q = 0.95}));
            flows.push_back(add({east, -8}, {.period = 1s, .deadline = 120ms, .q = 0.95}));
            flows.push_back(add({east - 8, 0}, command));
        }
    }

    FlowId add(Position at, const FlowSpec& spec) {
        builder.add_flow(builder.add_device(spec.direction == Direction::up ? Role::sensor : Role::actuator, at), spec);
        return builder.plant.directory.flows.back().spec.id;
    }
    [[nodiscard]] std::size_t device_of(FlowId flow) const {
        return number(builder.plant.directory.flows.at(number(flow)).spec.device);
    }
    [[nodiscard]] const std::string& name_of(std::size_t device) const {
        return builder.plant.directory.devices.at(device).name;
    }
    void begin(std::vector<Event> events) {
        simulation.emplace(builder.plant,
                           Scenario{.duration = 200s, .seed = first_seed(), .events = std::move(events)});
        simulation->run_for(50s);
        simulation->controller().act([&](ControlPort& port) { port.subscribe(marks); });
    }
    void watch(Marks& seen) {
        sim::ControllerNode& observer =
            simulation->add_controller({.name = "watch", .role = ControllerRole::observer, .mirror = true});
        simulation->run_for(1s);
        observer.act([&](ControlPort& port) {
            port.subscribe(seen);
            for (const FlowEntry& flow : port.directory().flows) port.open(flow.spec.id);
        });
    }
    static std::vector<std::string> reasons(const std::vector<FlowStatus>& statuses) {
        std::vector<std::string> found;
        found.reserve(statuses.size());
        for (const FlowStatus& status : statuses) found.push_back(status.reason);
        return found;
    }

    sim::PlantBuilder builder;
    std::vector<FlowId> near;
    std::vector<FlowId> remote;
    Marks marks;
    Marks watched;
    std::optional<sim::Simulation> simulation;
};

TEST_F(Blame, EveryMarkThatAGatewaysLossCausesNamesItAndNoOtherDoes) {
    begin({{60s, {}, event::PowerOff{{2}}}, {100s, {}, event::PowerOff{{device_of(near[1])}}}});
    simulation->run_for(140s);

    for (const FlowId flow : remote) {
        ASSERT_THAT(marks.of[flow], Not(IsEmpty()));
        EXPECT_THAT(marks.of[flow], Each(Field(&FlowStatus::cause, Cause::gateway_lost)));
        EXPECT_THAT(marks.of[flow], Each(Field(&FlowStatus::blame, Address{2})));
        EXPECT_THAT(reasons(marks.of[flow]), Each(HasSubstr("bring " + name_of(2) + " back")));
    }
    ASSERT_THAT(marks.of[near[1]], Not(IsEmpty()));
    EXPECT_THAT(marks.of[near[1]], Each(Field(&FlowStatus::cause, Cause::device_silent)));
}

TEST_F(Blame, ADeviceThatStaysSilentWhenItsGatewayIsBackIsBlamedItself) {
    begin({{60s, 20s, event::PowerOff{{2}}}, {70s, {}, event::PowerOff{{device_of(remote[1])}}}});
    simulation->run_for(60s);
    EXPECT_EQ(marks.of[remote[1]].front().cause, Cause::gateway_lost);
    EXPECT_EQ(marks.of[remote[1]].back().cause, Cause::device_silent);
    EXPECT_THAT(reasons(marks.of[remote[0]]), Each(HasSubstr("gateway " + name_of(2))));
}

TEST_F(Blame, AGatewayIsTheCauseOnlyWhileItIsOutAndASuspectAfterwards) {
    begin({{60s, 5s, event::PowerOff{{2}}}, {61s, {}, event::Obstruct{{device_of(remote[2])}, 120}}});
    const auto state_of_gateway = [&] { return simulation->controller().controller().gateways().at(2).state; };
    simulation->run_until(TrueTime{64s});
    for (const FlowId flow : remote) ASSERT_EQ(marks.of.at(flow).back().cause, Cause::gateway_lost);
    while (state_of_gateway() != GatewayState::working) simulation->run_for(10ms);
    EXPECT_THAT(marks.of[remote[2]].back().reason, HasSubstr("possibly because gateway " + name_of(2) + " was out"));
    for (int look = 0; look < 100; ++look, simulation->run_for(100ms)) {
        for (const FlowId flow : remote) ASSERT_NE(marks.of[flow].back().cause, Cause::gateway_lost) << look;
    }
}

TEST_F(Blame, ADeviceThatDiesAfterItWasHeardAgainIsBlamedItself) {
    begin({{60s, 1s, event::PowerOff{{2}}}, {68s, {}, event::PowerOff{{device_of(remote[0])}}}});
    simulation->run_for(18s);
    marks.of.clear();
    simulation->run_for(6s);
    ASSERT_THAT(marks.of[remote[0]], Not(IsEmpty()));
    EXPECT_EQ(marks.of[remote[0]].back().cause, Cause::device_silent);
    EXPECT_THAT(reasons(marks.of[remote[0]]), Each(Not(HasSubstr("has not been heard through another"))));
}

TEST_F(Blame, ADeviceThatHadBeenSilentForTwoSecondsIsNotBlamedOnALaterLossOfItsGateway) {
    begin({{60s, {}, event::PowerOff{{device_of(remote[0])}}}, {61950ms, {}, event::PowerOff{{2}}}});
    simulation->run_for(20s);
    ASSERT_THAT(marks.of[remote[0]], Not(IsEmpty()));
    EXPECT_THAT(marks.of[remote[0]], Each(Field(&FlowStatus::cause, testing::Ne(Cause::gateway_lost))));
    EXPECT_EQ(marks.of[remote[1]].back().cause, Cause::gateway_lost);
}

TEST_F(Blame, TheLastGatewayIsNotBlamedForTheLossOfTheOthers) {
    begin({{60s, {}, event::PowerOff{{1, 2}}}});
    simulation->run_for(40s);
    for (const auto& [flow, statuses] : marks.of) {
        EXPECT_THAT(statuses, Each(Field(&FlowStatus::blame, testing::AnyOf(Address{1}, Address{2}))));
    }
    EXPECT_EQ(marks.of.size(), 6U);
}

TEST_F(Blame, ACauseIsBroughtUpToDateThoughAGatewayKeepsGoingAndComing) {
    std::vector<Event> events{{55s, {}, event::PowerOff{{device_of(near[1])}}}, {65s, 20s, event::PowerOff{{1, 2}}}};
    for (Duration at = 90s; at < 130s; at += 8s) events.push_back({at, 3s, event::PowerOff{{2}}});
    begin(std::move(events));
    simulation->run_until(TrueTime{84s});
    ASSERT_EQ(marks.of.at(near[1]).back().cause, Cause::no_replica);
    simulation->run_until(TrueTime{87s});
    marks.of.clear();
    simulation->run_until(TrueTime{130s});
    const std::vector<FlowStatus>& later = marks.of[near[1]];
    ASSERT_THAT(later, Not(IsEmpty()));
    EXPECT_THAT(later, Each(Field(&FlowStatus::cause, Cause::device_silent)));
}

TEST_F(Blame, SlowDisksAreBlamedOnTheDisks) {
    begin({{60s, 30s, event::SlowDisk{{0, 1, 2}, 150ms}}});
    simulation->run_for(100s);
    for (const FlowId flow : {near[0], near[1], remote[0], remote[1]}) {
        ASSERT_THAT(marks.of[flow], Not(IsEmpty()));
        EXPECT_EQ(marks.of[flow].front().cause, Cause::slow_disk);
        EXPECT_THAT(reasons(marks.of[flow]), Each(HasSubstr("slow disk")));
    }
}

TEST_F(Blame, DisksThatAreFastAgainAreOnlyASuspect) {
    begin({{60s, 30s, event::SlowDisk{{0, 1, 2}, 150ms}}});
    simulation->run_until(TrueTime{100s});
    for (const FlowId flow : {near[1], remote[1]}) {
        EXPECT_NE(marks.of.at(flow).back().cause, Cause::slow_disk);
        EXPECT_THAT(marks.of.at(flow).back().reason, HasSubstr("possibly because its messages waited"));
    }
}

TEST_F(Blame, DisksThatHangAreNotBlamedOnTheDevices) {
    begin({{60s, 1s, event::SlowDisk{{0, 1, 2}, 20s}}});
    simulation->run_for(29s);
    for (const auto& flows : {near, remote}) {
        for (const FlowId flow : flows) {
            ASSERT_THAT(marks.of[flow], Not(IsEmpty()));
            EXPECT_THAT(reasons(marks.of[flow]), Each(HasSubstr("disk")));
            EXPECT_THAT(marks.of[flow].back().reason, HasSubstr("syncs hang"));
        }
    }
}

TEST_F(Blame, OneSlowDiskThatNoReadingWaitsForIsNotBlamed) {
    begin({{55s, {}, event::SlowDisk{{2}, 150ms}}, {70s, {}, event::Obstruct{{device_of(remote[0])}, 100}}});
    simulation->run_for(40s);
    ASSERT_THAT(marks.of[remote[0]], Not(IsEmpty()));
    EXPECT_THAT(reasons(marks.of[remote[0]]), Each(Not(HasSubstr("disk"))));
}

TEST_F(Blame, ANewControllerOfAPlantThatHasBeenRunningRefusesADeadSensorWithinTenSeconds) {
    begin({{55s, {}, event::PowerOff{{device_of(near[1])}}}});
    simulation->run_for(15s);
    sim::ControllerNode& late = simulation->add_controller({.name = "late"});
    simulation->run_for(100ms);
    late.act([&](ControlPort& port) {
        port.subscribe(watched);
        for (const FlowId flow : {near[0], near[1]}) port.open(flow);
    });
    simulation->run_for(10s);
    EXPECT_THAT(watched.of[near[0]], IsEmpty());
    EXPECT_THAT(watched.of[near[1]], testing::ElementsAre(Field(&FlowStatus::cause, Cause::never_heard)));
}

TEST_F(Blame, AValveIsNotOnItsOwnPath) {
    begin({{60s, {}, event::PowerOff{{device_of(near[2])}}}});
    simulation->run_for(30s);
    ASSERT_THAT(marks.of[near[2]], Not(IsEmpty()));
    EXPECT_THAT(reasons(marks.of[near[2]]), Each(Not(HasSubstr("through " + name_of(device_of(near[2]))))));
}

TEST_F(Blame, AWatcherIsGivenTheReasonsThatTheHistoryKeeps) {
    begin({{60s, 20s, event::Loss{0.8, 0, {0, 1, device_of(near[2])}}}, {65s, 9s, event::PowerOff{{2}}}});
    watch(watched);
    simulation->run_for(100s);
    EXPECT_GE(marks.of.size(), 4U);
    for (const FlowEntry& flow : builder.plant.directory.flows)
        EXPECT_EQ(reasons(watched.of[flow.spec.id]), reasons(marks.of[flow.spec.id])) << flow.name;
}

TEST_F(Blame, AWatcherThatComesLateHearsTheStandingMarkAndJudgesForItselfOnceTheControllerHasGone) {
    begin({{60s, {}, event::PowerOff{{2}}}, {110s, {}, event::PowerOff{{device_of(near[1])}}}});
    simulation->run_for(40s);
    watch(watched);
    simulation->run_for(4s);
    for (const FlowId flow : remote)
        EXPECT_THAT(reasons(watched.of[flow]), testing::ElementsAre(marks.of[flow].back().reason));

    simulation->controller().power_off();
    simulation->run_for(20s);
    ASSERT_THAT(watched.of[near[1]], Not(IsEmpty()));
    EXPECT_EQ(watched.of[near[1]].back().cause, Cause::device_silent);
    ASSERT_THAT(watched.of[near[2]], Not(IsEmpty()));
    EXPECT_EQ(watched.of[near[2]].back().cause, Cause::other_controller);
}

}  // namespace
}  // namespace punctual::blame_test
