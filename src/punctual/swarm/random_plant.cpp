#include "punctual/swarm/random_plant.hpp"

#include <algorithm>
#include <array>
#include <numbers>

#include "punctual/sim/plant_builder.hpp"

namespace punctual::swarm {
namespace {

struct Measures {
    std::size_t fewest_devices;
    std::size_t most_devices;
    double most_quiet_messages_per_s;  ///< Keeps a trial quick. Alarms go far beyond it.
};
/// By `PlantSize`.
constexpr std::array<Measures, 3> measures_by_size{{{2, 8, 40}, {2, 32, 150}, {60, 120, 900}}};

/// Links are good up to about 25 m, and gone at about 45 m.
Position near(Dice& dice, Position other, double least_m, double most_m) {
    const double angle = dice.real(0, 2 * std::numbers::pi);
    const double distance = dice.real(least_m, most_m);
    return {other.x_m + distance * std::cos(angle), other.y_m + distance * std::sin(angle)};
}

RadioSettings random_radio(Dice& dice) {
    RadioSettings radio;
    radio.site_seed = dice.bits();
    radio.gateway_radios = dice.one_of<std::size_t>({1, 2, 4, 8, 8, 8});
    if (dice.chance(0.2)) radio.hardware.channels = dice.some_of(radio.hardware.channels, 0.4);
    if (dice.chance(0.1)) radio.hardware.neighbours = dice.count(4, 12);
    if (dice.chance(0.1)) radio.hardware.queue_messages = dice.count(4, 24);
    if (dice.chance(0.1)) radio.hardware.clock_ppm = 100;
    if (dice.chance(0.1)) radio.fading_db = dice.real(0, 6);
    return radio;
}

FlowSpec random_flow(Dice& dice) {
    FlowSpec flow;
    flow.direction = dice.chance(0.25) ? Direction::down : Direction::up;
    flow.period = dice.one_of<Duration>({50ms, 100ms, 250ms, 250ms, 500ms, 1s, 1s, 3s, 20s});
    flow.min_period = std::min(flow.period, dice.one_of<Duration>({20ms, 50ms, 100ms, 250ms, 20s}));
    flow.deadline = dice.one_of<Duration>({30ms, 60ms, 120ms, 120ms, 250ms, 500ms, 1s, 3s});
    flow.q = dice.one_of({0.8, 0.9, 0.95, 0.95, 0.99, 0.99, 0.999});
    flow.priority = static_cast<std::uint8_t>(dice.count(0, 3));
    flow.payload_bytes = static_cast<std::uint8_t>(dice.chance(0.5) ? dice.count(min_payload_bytes, max_payload_bytes)
                                                                    : dice.one_of<std::size_t>({4, 5, 5, 64}));
    flow.loop = static_cast<std::uint16_t>(dice.chance(0.3) ? dice.count(1, 4) : 0);
    return flow;
}

}  // namespace

Plant random_plant(Dice& dice, PlantSize size) {
    const Measures& measures = measures_by_size.at(number(size));
    sim::PlantBuilder builder;
    builder.plant.name = "random";
    builder.plant.radio = random_radio(dice);
    const auto& positions = builder.plant.positions;

    builder.add_device(Role::gateway, {});
    for (std::size_t left = dice.one_of<std::size_t>({1, 2, 2, 2, 3, 4}); left > 0; --left) {
        builder.add_device(Role::gateway, near(dice, *positions.back(), 10, 60));
    }
    const double straggle = dice.one_of({0.0, 0.5, 0.9});
    const double long_deadlines = dice.chance(0.15) ? dice.one_of({0.3, 1.0}) : 0;
    double messages_per_s = 0;
    for (std::size_t left = dice.count(measures.fewest_devices, measures.most_devices); left > 0; --left) {
        const Position other = dice.chance(straggle) ? *positions.back() : *dice.one_of(positions);
        std::vector<FlowSpec> flows(builder.plant.directory.flows.empty() ? 2 : dice.one_of({0, 1, 1, 1, 2, 2, 5}));
        for (FlowSpec& flow : flows) {
            flow = random_flow(dice);
            if (dice.chance(long_deadlines)) flow.deadline = dice.one_of<Duration>({4s, 5s, 5s, 10s, 60s});
            if (messages_per_s > measures.most_quiet_messages_per_s) flow.period = std::max<Duration>(flow.period, 1s);
            messages_per_s += 1 / to_seconds(flow.period);
        }
        const bool valve = std::ranges::count(flows, Direction::down, &FlowSpec::direction) > 0;
        const Role role = valve ? Role::actuator : flows.empty() ? Role::repeater : Role::sensor;
        const std::size_t device = builder.add_device(role, near(dice, other, 3, 30));
        for (const FlowSpec& flow : flows) builder.add_flow(device, flow);
    }
    return builder.plant;
}

}  // namespace punctual::swarm
