#include "punctual/client/controller_client.hpp"

#include <gtest/gtest.h>

#include <set>

#include "punctual/client/value.hpp"

namespace punctual::client {
namespace {

struct JumpingClock final : host::HostClock {
    [[nodiscard]] Instant at(net::MachineTime time) const override { return HostClock::at(time) + ahead; }
    [[nodiscard]] net::MachineTime when(Instant instant) const override { return HostClock::when(instant - ahead); }
    Duration ahead{};
};

TEST(ControllerClient, CallsNoListenerFromInsideSend) {
    struct Results final : ControlListener {
        void on_command_result(const CommandResult& result) override { ids.insert(result.id); }
        std::set<CommandId> ids;
    } results;
    constexpr FlowId valve{0};
    const Directory directory{.devices = {{"PV-1", Address{4}, Role::actuator}},
                              .flows = {{"PV-1.OUT", "", {valve, Address{4}, Direction::down, 1s, 1s, 60ms, 0.9}}}};
    const Access access{.credential = net::issue(net::make_authority(), {"controller", net::Rights::commander})};
    net::Loop loop;
    ControllerClient plant(loop, access, {.directory = directory});
    plant.subscribe(results);
    plant.open(valve);

    const std::set<CommandId> sent{plant.send(valve, value_payload(1, 5)), plant.send(valve, value_payload(2, 5))};

    EXPECT_TRUE(results.ids.empty());
    EXPECT_TRUE(loop.run_until([&] { return results.ids == sent; }, 30s));
}

TEST(ControllerClient, StatusAllowsForTheTimeInWhichTheProcessDidNotRun) {
    JumpingClock clock;
    constexpr FlowId sensor{0};
    const Directory directory{.devices = {{"PT-1", Address{4}}},
                              .flows = {{"PT-1.PV", "", {sensor, Address{4}, Direction::up, 1s, 1s, 60ms, 0.9}}}};
    const Access access{.credential = net::issue(net::make_authority(), {"controller", net::Rights::commander})};
    net::Loop loop;
    ControllerClient plant(loop, access, {.directory = directory, .clock = &clock});
    plant.open(sensor);

    clock.ahead = 60s;

    EXPECT_EQ(plant.status(sensor).state, FlowState::refused);
}

TEST(ControllerClient, TimeGoesOnInsideAListener) {
    struct Slow final : ControlListener {
        void on_command_result(const CommandResult& result) override {
            if (std::exchange(last_issued, result.issued) != never) return;
            const Instant before = plant->now();
            clock.ahead += 60s;
            EXPECT_GE(plant->now(), before + 60s);
            EXPECT_EQ(plant->status(FlowId{1}).state, FlowState::refused);
            plant->send(result.flow, result.payload);
        }
        JumpingClock clock;
        ControllerClient* plant = nullptr;
        Instant last_issued = never;
    } slow;
    constexpr FlowId valve{0};
    const Directory directory{.devices = {{"PV-1", Address{4}, Role::actuator}},
                              .flows = {{"PV-1.OUT", "", {valve, Address{4}, Direction::down, 1s, 1s, 60ms, 0.9}},
                                        {"PV-1.PV", "", {FlowId{1}, Address{4}, Direction::up, 1s, 1s, 60ms, 0.9}}}};
    const Access access{.credential = net::issue(net::make_authority(), {"controller", net::Rights::commander})};
    net::Loop loop;
    ControllerClient plant(loop, access, {.directory = directory, .clock = &slow.clock});
    slow.plant = &plant;
    plant.subscribe(slow);
    plant.open(FlowId{1});
    const Instant start = plant.now();
    plant.send(valve, value_payload(1, 5));

    plant.at_once([&](Instant now) { EXPECT_GE(now, start + 60s); });

    EXPECT_GE(slow.last_issued, start + 60s);
    EXPECT_NE(slow.last_issued, never);
}

TEST(ControllerClient, WorkAtOnceIsNotDatedBeforeWhatListenersWereTold) {
    struct Slow final : ControlListener {
        void on_command_result(const CommandResult& /*result*/) override {
            told = plant->now();
            clock.ahead += 10ms;
        }
        JumpingClock clock;
        const ControlPort* plant = nullptr;
        Instant told = never;
    } slow;
    constexpr FlowId valve{0};
    const Directory directory{.devices = {{"PV-1", Address{4}, Role::actuator}},
                              .flows = {{"PV-1.OUT", "", {valve, Address{4}, Direction::down, 1s, 1s, 60ms, 0.9}}}};
    const Access access{.credential = net::issue(net::make_authority(), {"controller", net::Rights::commander})};
    net::Loop loop;
    ControllerClient plant(loop, access, {.directory = directory, .clock = &slow.clock});
    slow.plant = &plant;
    plant.subscribe(slow);
    for (int i = 0; i < 2; ++i) plant.send(valve, value_payload(1, 5));

    plant.at_once([&](Instant now) {
        EXPECT_GE(now, slow.told);
        EXPECT_EQ(now, plant.now());
    });
}

}  // namespace
}  // namespace punctual::client
