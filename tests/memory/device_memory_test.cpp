#include <fmt/core.h>
#include <gtest/gtest.h>

#include "memory/heap.hpp"
#include "punctual/plant/limits.hpp"
#include "punctual/sim/plant_builder.hpp"
#include "punctual/sim/simulation.hpp"
#include "support/known_issue.hpp"

namespace punctual::sim {
namespace {

constexpr std::size_t device_memory = 128 << 10;

/// The most that any device holds at `time`: what its logic and application give back when it loses power.
std::size_t largest_state(const Plant& plant, const Scenario& scenario, Duration time) {
    Simulation simulation(plant, scenario, {});
    simulation.run_until(TrueTime{time});
    std::size_t largest = 0;
    for (std::size_t index = 0; index < plant.directory.devices.size(); ++index) {
        if (plant.directory.devices[index].role == Role::gateway) continue;
        const std::size_t before = heap_bytes();
        simulation.device(index).power_off();
        largest = std::max(largest, sizeof(Device) + before - std::min(before, heap_bytes()));
    }
    fmt::print("the largest state is {:.1f} KiB\n", static_cast<double>(largest) / 1024);
    EXPECT_GT(largest, 4096) << "the neighbours alone take more, so the count has missed the state";
    return largest;
}

TEST(DeviceMemory, SufficesInAPlantsOverload) {
    const std::filesystem::path folder = PUNCTUAL_SOURCE_DIR "/plants/marrowind-1000";
    const Plant plant = load_plant(folder, {});
    EXPECT_LE(largest_state(plant, load_scenario(folder / "scenarios/full-alarm.toml", plant), 70s), device_memory);
}

/// Its tables of neighbours and routes and its queue are full, and a valve takes more room than a sensor.
std::size_t state_of_a_crowds_only_relay(std::size_t own_valves) {
    PlantBuilder builder;
    builder.plant.radio.shadowing_db = 0;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {0, 5});
    FlowSpec flow{
        .direction = Direction::down, .period = 250ms, .deadline = 2s, .q = 0.9, .payload_bytes = max_payload_bytes};
    const std::size_t relay = builder.add_device(Role::actuator, {30, 0});
    for (std::size_t i = 0; i < own_valves; ++i) builder.add_flow(relay, flow);
    flow.period = 2s;
    for (int i = 0; i < 110; ++i) builder.add_flow(builder.add_device(Role::actuator, {60, 0.1 * i}), flow);
    return largest_state(builder.plant, {}, 60s);
}

TEST(DeviceMemory, SufficesForSixteenValvesOnTheOnlyRelayOfACrowd) {
    EXPECT_LE(state_of_a_crowds_only_relay(16), device_memory);
}

TEST(DeviceMemory, KnownIssueDoesNotSufficeThereForAllTheValvesThatCheckAllows) {
    const std::size_t largest = state_of_a_crowds_only_relay(limits::flows_of_a_device / 2);
    expect_known_issue(largest, {.right = testing::Le(device_memory), .at_worst = testing::Le(200 * 1024)});
}

TEST(DeviceMemory, SufficesForAllTheValvesThatCheckAllows) {
    PlantBuilder builder;
    builder.add_device(Role::gateway, {0, 0});
    builder.add_device(Role::gateway, {0, 5});
    const std::size_t device = builder.add_device(Role::actuator, {5, 0});
    const FlowSpec flow{
        .direction = Direction::down, .period = 2s, .deadline = 2s, .q = 0.9, .payload_bytes = max_payload_bytes};
    for (std::size_t i = 0; i < limits::flows_of_a_device / 2; ++i) builder.add_flow(device, flow);
    EXPECT_LE(largest_state(builder.plant, {}, 60s), device_memory);
}

}  // namespace
}  // namespace punctual::sim
