#include "punctual/page/live_source.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "punctual/page/documents.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::page {
namespace {

using nlohmann::json;

TEST(LiveSource, AnObserverSeesRoutesDelaysAndOneAlarmForADeadRelay) {
    sim::PlantBuilder builder;
    // With distance as the only loss, the far sensors can't hear a gateway by luck: the relay is their one way.
    RadioSettings& radio = builder.plant.radio;
    radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {-5, 0});
    const FlowSpec reading{.period = 250ms, .deadline = 500ms, .q = 0.9};
    const std::size_t relay = builder.add_device(Role::sensor, {30, 0});
    builder.add_flow(relay, reading);
    for (const double north : {-3, 0, 3}) builder.add_flow(builder.add_device(Role::sensor, {62, north}), reading);
    sim::Simulation simulation(builder.plant, {.events = {{60s, {}, event::PowerOff{{relay}}}}});
    sim::ControllerNode& observer = simulation.add_controller({.name = "page", .role = ControllerRole::observer});
    simulation.run_for(1s);
    std::optional<LiveSource> live;
    observer.act([&](ControlPort& port) { live.emplace(builder.plant, port, UtcTime{}); });
    const auto moment_at = [&](Duration time) {
        while (simulation.now() < TrueTime{time}) {
            simulation.run_for(1s);
            observer.act([&](ControlPort&) { live->note_paths(); });
        }
        return json::parse(moment_document(live->source(), std::nullopt));
    };

    const json before = moment_at(59s);
    EXPECT_EQ(before["alarms"], json::array());
    EXPECT_EQ(before["flows"][3]["state"], "admitted");
    EXPECT_GT(before["flows"][3]["longest_ms"], 0);
    EXPECT_THAT(before["devices"][relay]["via"].get<int>(), testing::AnyOf(0, 1));
    EXPECT_NEAR(before["devices"][relay]["load"], 16, 1);

    const json after = moment_at(66s);
    ASSERT_EQ(after["alarms"].size(), 1U) << after["alarms"];
    EXPECT_EQ(after["alarms"][0]["blame"], relay);
    EXPECT_EQ(after["alarms"][0]["flows"].size(), 4U);
}

TEST(LiveSource, ValvesThatNoControllerHasAskedForRaiseNoAlarm) {
    sim::PlantBuilder builder;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {-5, 0});
    builder.add_flow(builder.add_device(Role::actuator, {5, 0}),
                     {.direction = Direction::down, .period = 250ms, .deadline = 500ms, .q = 0.9});
    sim::Simulation simulation(builder.plant, {}, {.control_program = sim::idle_controller});
    sim::ControllerNode& observer = simulation.add_controller({.name = "page", .role = ControllerRole::observer});
    simulation.run_for(1s);
    std::optional<LiveSource> live;
    observer.act([&](ControlPort& port) { live.emplace(builder.plant, port, UtcTime{}); });
    simulation.run_for(90s);
    observer.act([&](ControlPort&) { live->note_paths(); });

    const json moment = json::parse(moment_document(live->source(), std::nullopt));
    EXPECT_EQ(moment["alarms"], json::array());
    EXPECT_EQ(moment["flows"][0]["state"], "pending");
}

TEST(LiveSource, AValvesLoadFollowsItsCommandsIntoAnAlarm) {
    sim::PlantBuilder builder;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {-5, 0});
    const std::size_t device = builder.add_device(Role::actuator, {5, 0});
    const std::size_t valve = builder.add_flow(
        device, {.direction = Direction::down, .period = 250ms, .min_period = 100ms, .deadline = 200ms, .q = 0.9});
    sim::Simulation simulation(builder.plant, {.events = {{50s, {}, event::Alarm{{valve}, 100ms}}}});
    sim::ControllerNode& observer = simulation.add_controller({.name = "page", .role = ControllerRole::observer});
    simulation.run_for(1s);
    std::optional<LiveSource> live;
    observer.act([&](ControlPort& port) { live.emplace(builder.plant, port, UtcTime{}); });
    for (int second = 1; second < 70; ++second) {
        simulation.run_for(1s);
        observer.act([&](ControlPort&) { live->note_paths(); });
    }
    EXPECT_NEAR(json::parse(moment_document(live->source(), 45))["devices"][device]["load"], 4, 0.5);
    EXPECT_NEAR(json::parse(moment_document(live->source(), 65))["devices"][device]["load"], 10, 1);
}

/// A page that watches one sensor beside three gateways, some of which are off from 40 to 50 s.
struct WatchedOutage {
    static Plant small_plant(Direction direction) {
        sim::PlantBuilder builder;
        for (const double east : {0, -5, -10}) builder.add_device(Role::gateway, {east, 0});
        builder.add_flow(builder.add_device(direction == Direction::up ? Role::sensor : Role::actuator, {5, 0}),
                         {.direction = direction, .period = 250ms, .deadline = 500ms, .q = 0.9});
        return builder.plant;
    }
    explicit WatchedOutage(const DeviceIndexes& off, Direction direction = Direction::up)
        : plant(small_plant(direction)), simulation(plant, {.events = {{40s, 10s, event::PowerOff{off}}}}) {
        simulation.run_for(1s);
        observer.act([&](ControlPort& port) { live = std::make_unique<LiveSource>(plant, port, UtcTime{}); });
    }
    void watch_until(Duration time) {
        while (simulation.now() < TrueTime{time}) {
            simulation.run_for(1s);
            observer.act([&](ControlPort&) { live->note_paths(); });
        }
    }

    Plant plant;
    sim::Simulation simulation;
    sim::ControllerNode& observer = simulation.add_controller({.name = "page", .role = ControllerRole::observer});
    std::unique_ptr<LiveSource> live;
};

TEST(LiveSource, ShowsMissesAtTheTimeOfTheOutageAndNotOfItsEnd) {
    WatchedOutage page({0, 1, 2});
    page.watch_until(80s);
    const auto missed =
        json::parse(moment_document(page.live->source(), std::nullopt))["timeline"]["missed"].get<std::vector<int>>();
    EXPECT_GE(missed.at(45), 3);
    EXPECT_THAT(missed, testing::Each(testing::Le(5)));
}

TEST(LiveSource, LeavesMissesAndBudgetBlankUntilReadingsShowWhatAnOutageCost) {
    WatchedOutage page({0, 1, 2});
    const auto flow_at = [&](int step) { return json::parse(moment_document(page.live->source(), step))["flows"][0]; };
    page.watch_until(48s);
    EXPECT_EQ(flow_at(38)["missed"], 0);
    EXPECT_EQ(flow_at(38)["budget_left"], 200);
    EXPECT_EQ(flow_at(46)["missed"], nullptr);
    EXPECT_EQ(flow_at(46)["budget_left"], nullptr);
    page.watch_until(80s);
    EXPECT_GT(flow_at(46)["missed"], 10);
}

TEST(LiveSource, TheAlarmOfAPausedControllerNamesItAndNotTheGateways) {
    WatchedOutage page({2}, Direction::down);
    page.watch_until(25s);
    page.simulation.controller().pause();
    page.watch_until(35s);
    page.simulation.controller().resume();
    page.watch_until(39s);
    for (int step = 26; step <= 35; ++step) {
        const json alarms = json::parse(moment_document(page.live->source(), step))["alarms"];
        ASSERT_EQ(alarms.size(), 1U) << step;
        EXPECT_THAT(alarms[0]["title"].get<std::string>(), testing::HasSubstr("controller")) << step;
    }
}

TEST(LiveSource, ATimeThatItDidNotSeeIsShownAsNotKnown) {
    WatchedOutage page({2});
    const auto note_running = [&] { page.observer.act([&](ControlPort&) { page.live->note_running(); }); };
    const auto moment = [&](int step) { return json::parse(moment_document(page.live->source(), step)); };
    page.watch_until(35s);
    note_running();
    page.observer.pause();
    page.simulation.run_for(25s);
    page.observer.resume();
    note_running();
    page.watch_until(70s);
    EXPECT_EQ(moment(45)["devices"][2]["state"], "unknown");
    EXPECT_EQ(moment(45)["timeline"]["unwatched"].size(), 1);
    for (const int watched : {30, 65}) EXPECT_FALSE(moment(watched)["devices"][2].contains("state"));
}

}  // namespace
}  // namespace punctual::page
