// Where clients and registers say that a valve stands, held against the simulated valve itself.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "punctual/bridge/process_image.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/first_seed.hpp"
#include "support/known_issue.hpp"

namespace punctual::bridge::valve_position_test {
namespace {

constexpr FlowId valve{0};
constexpr std::size_t device = 3;
constexpr Duration period = 100ms;
constexpr Duration deadline = 200ms;
constexpr double open_by = 70;

class ValvePosition : public testing::Test {
protected:
    /// Each start of the device makes a new one.
    struct Actuator final : sim::DeviceProgram {
        explicit Actuator(ValvePosition& owner) : test(owner) { test.stands_at_command = false; }
        [[nodiscard]] Instant next_wakeup() const override { return is_open ? never : Instant::min(); }
        void on_wakeup(Instant now, Device& own) override {
            own.open(now, test.lists.flows[0].spec);
            is_open = true;
        }
        Duration watchdog_time(const FlowSpec& /*flow*/) override { return test.lists.instruments.listed[0].watchdog; }
        void on_watchdog(Instant /*now*/, FlowId /*flow*/) override { test.stands_at_command = false; }
        void on_command(Instant /*now*/, FlowId /*flow*/, const Payload& /*payload*/) override {
            test.stands_at_command = true;
        }

        ValvePosition& test;
        bool is_open = false;
    };

    /// Commands the valve until the 40th second.
    void begin(Duration watchdog, std::vector<Event> events = {}) {
        sim::PlantBuilder builder;
        for (const double y : {0, 1, 2}) builder.add_device(Role::gateway, {0, y});
        builder.add_device(Role::actuator, {3, 0});
        builder.add_flow(device, {.direction = Direction::down, .period = period, .deadline = deadline, .q = 0.9});
        builder.plant.directory.instruments.add({.flow = valve, .watchdog = watchdog, .fail_safe = {0}});
        lists = builder.plant.directory;
        const auto make_actuator = [this](auto&&... /*unused*/) { return std::make_unique<Actuator>(*this); };
        simulation.emplace(builder.plant, Scenario{.seed = first_seed(), .events = std::move(events)},
                           sim::Options{.device_program = make_actuator, .control_program = sim::idle_controller});
        simulation->run_for(2s);
        simulation->controller().act([&](ControlPort& port) {
            image.emplace(port);
            port.open(valve);
        });
        while (simulation->now() < TrueTime{40s}) command_for_a_period();
    }

    void command_for_a_period() {
        simulation->controller().act(
            [&](ControlPort& port) { port.send(valve, format_of(lists, valve).pack({open_by}), port.now()); });
        simulation->run_for(period);
    }

    /// What a client that starts now is told.
    bool has_last_confirmed() {
        sim::ControllerNode& client =
            simulation->add_controller({.name = fmt::format("client-{}", ++clients), .role = ControllerRole::observer});
        simulation->run_for(1s);
        client.act([](ControlPort& port) { port.open(valve); });
        simulation->run_for(2s);
        return client.controller().status(valve).last_confirmed.has_value();
    }

    Directory lists;
    bool stands_at_command = false;
    int clients = 0;
    std::optional<ProcessImage> image;
    std::optional<sim::Simulation> simulation;
};

TEST_F(ValvePosition, TheLastConfirmedCommandEndsWithARestartOfTheValve) {
    begin(10min, {{45s, 1s, event::PowerOff{{device}}}});
    ASSERT_TRUE(has_last_confirmed());
    ASSERT_TRUE(stands_at_command);
    simulation->run_for(40s);
    ASSERT_FALSE(stands_at_command);
    EXPECT_FALSE(simulation->controller().controller().status(valve).last_confirmed);
    EXPECT_THAT(image->sample(valve, simulation->controller().controller().now()).numbers, testing::IsEmpty());
    EXPECT_FALSE(has_last_confirmed());
    command_for_a_period();
    EXPECT_TRUE(has_last_confirmed());
}

TEST_F(ValvePosition, ItsRestartIsKnownAfterAPowerCutOfTheGatewaysThoughItIsOffByThen) {
    begin(10min, {{45s, 1s, event::PowerOff{{device}}},
                  {70s, 5min, event::PowerOff{{device}}},
                  {71s, 1s, event::PowerOff{{0, 1, 2}}}});
    simulation->run_until(TrueTime{80s});
    EXPECT_FALSE(has_last_confirmed());
}

TEST_F(ValvePosition, ACommandAfterItsRestartIsKnownAfterAPowerCutOfTheGateways) {
    begin(10min, {{45s, 1s, event::PowerOff{{device}}}, {71s, 1s, event::PowerOff{{0, 1, 2}}}});
    simulation->run_until(TrueTime{65s});
    command_for_a_period();
    ASSERT_TRUE(stands_at_command);
    simulation->run_until(TrueTime{80s});
    EXPECT_TRUE(has_last_confirmed());
}

class ChargeAfterAPowerCut : public ValvePosition, private ControlListener {
protected:
    /// The gateways are off from the 45th second to the 48th, and a controller starts in the 48th or the 44th.
    void take_charge(DeviceIndexes also_off, TrueTime starts_at = TrueTime{48s}) {
        also_off.insert(also_off.end(), {0, 1, 2});
        begin(10min, {{45s, 3s, event::PowerOff{also_off}}});
        simulation->run_until(TrueTime{42s});
        simulation->controller().act([](ControlPort& port) { port.close(valve); });
        simulation->run_until(starts_at);
        sim::ControllerNode& next = simulation->add_controller({.name = "next"});
        simulation->run_until(TrueTime{48s} + 300ms);
        bool is_open = false;
        while (!charge && simulation->now() < TrueTime{90s}) {
            simulation->run_for(10ms);
            next.act([&](ControlPort& port) {
                if (!std::exchange(is_open, true)) {
                    port.subscribe(*this);
                    port.open(valve);
                }
                EXPECT_TRUE(charge || !port.status(valve).can_command());
            });
        }
    }

    std::optional<ChargeChange> charge;

private:
    using ControlListener::on_charge;
    void on_charge(const ChargeChange& change) override { charge = change; }
};

TEST_F(ChargeAfterAPowerCut, KnownIssueHasTheCommandFromBeforeThoughTheValveWasOffToo) {
    take_charge({device});
    ASSERT_FALSE(stands_at_command);
    expect_known_issue(charge.value().last_confirmed.has_value(), {.right = false, .at_worst = true});
}

TEST_F(ChargeAfterAPowerCut, HasTheLastConfirmedCommandIfTheValveRanOn) {
    take_charge({});
    ASSERT_TRUE(stands_at_command);
    EXPECT_TRUE(charge.value().last_confirmed);
}

TEST_F(ChargeAfterAPowerCut, KnownIssueHasItForAControllerThatRanOnToo) {
    take_charge({device}, TrueTime{44s});
    ASSERT_FALSE(stands_at_command);
    expect_known_issue(charge.value().last_confirmed.has_value(), {.right = false, .at_worst = true});
}

TEST_F(ValvePosition, TheLastConfirmedCommandEndsWithAReplacementOfTheValve) {
    begin(10min, {{45s, 20s, event::PowerOff{{device}}}, {100s, 1s, event::PowerOff{{0, 1, 2}}}});
    ASSERT_TRUE(has_last_confirmed());
    simulation->run_until(TrueTime{46s});
    ++lists.version;
    ++lists.devices[device].hardware;
    simulation->provision(lists);
    simulation->controller().act([&](ControlPort& port) { port.propose(lists); });
    EXPECT_FALSE(has_last_confirmed()) << "while it is off";
    simulation->run_for(30s);
    ASSERT_EQ(simulation->controller().controller().directory().version, lists.version);
    ASSERT_FALSE(stands_at_command);
    EXPECT_FALSE(has_last_confirmed());
    simulation->run_until(TrueTime{110s});
    EXPECT_FALSE(has_last_confirmed());
    simulation->run_for(20s);
    command_for_a_period();
    EXPECT_TRUE(has_last_confirmed());
}

TEST_F(ValvePosition, AnotherControllersCommandIsRecentForAsLongAsItsOwnAgeSays) {
    begin(10min);
    sim::ControllerNode& other = simulation->add_controller({.name = "other"});
    simulation->run_for(2s);
    other.act([](ControlPort& port) {
        port.open(valve);
        port.take_over(valve);
    });
    const Controller& own = simulation->controller().controller();
    int young_looks = 0;
    for (int look = 0; look < 200; ++look) {
        if (look < 100)
            other.act([&](ControlPort& port) { port.send(valve, format_of(lists, valve).pack({30}), port.now()); });
        simulation->run_for(period);
        const Sample shown = image->sample(valve, own.now());
        const bool is_young = shown.age && *shown.age <= 3 * period + deadline;
        young_looks += is_young && shown.numbers == std::vector<double>{30} ? 1 : 0;
        ASSERT_EQ(image->is_recent(valve, own.now()), is_young);
    }
    EXPECT_GT(young_looks, 0);
}

TEST_F(ValvePosition, KnownIssueSlowReceiptsMakeATightWatchdogSeemToHaveRunOut) {
    begin(3 * period + deadline, {{41s, 1s, event::SlowDisk{{0, 1, 2}, 400ms}}});
    int wrong_looks = 0;
    for (int look = 0; look < 50; ++look) {
        command_for_a_period();
        ASSERT_TRUE(stands_at_command);
        EXPECT_THAT(image->last_sound(valve), testing::ElementsAre(open_by));
        wrong_looks += simulation->controller().controller().status(valve).watchdog_ran_out ? 1 : 0;
    }
    expect_known_issue(wrong_looks, {.right = 0, .at_worst = testing::Le(15)});
}

}  // namespace
}  // namespace punctual::bridge::valve_position_test
