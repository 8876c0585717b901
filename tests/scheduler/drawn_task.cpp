#include "scheduler/drawn_task.hpp"

#include <algorithm>
#include <cmath>

#include "punctual/core/random.hpp"
#include "scheduler/surveyed_plant.hpp"

namespace punctual::mesh {
namespace {

template <class Value>
Value one_of(Random& random, std::initializer_list<Value> values) {
    return values.begin()[random.below(static_cast<std::uint32_t>(values.size()))];
}

RadioSettings drawn_radio(Random& random) {
    RadioSettings radio{.gateway_radios = one_of<std::size_t>(random, {1, 1, 2, 2, 3, 8, 16}),
                        .site_seed = random.bits()};
    Hardware& hardware = radio.hardware;
    hardware.bitrate_kbps = one_of(random, {250.0, 250.0, 250.0, 10.0, 100.0, 1000.0, 4000.0});
    hardware.tx_power_dbm = one_of(random, {0.0, 0.0, -7.5, 30.0});
    hardware.neighbours = one_of<std::size_t>(random, {1, 2, 3, 4, 8, 32, 32, 32, 255});
    for (const auto channels = one_of<std::size_t>(random, {1, 2, 3, 5, 8, 16, 16});
         hardware.channels.size() > channels;)
        hardware.channels.erase(hardware.channels.begin() +
                                random.below(static_cast<std::uint32_t>(hardware.channels.size())));
    return radio;
}

FlowSpec drawn_flow(Random& random, const DeviceEntry& device, std::size_t id) {
    FlowSpec flow{.id = static_cast<FlowId>(id), .device = device.address};
    flow.direction = random.chance(0.25) ? Direction::down : Direction::up;
    flow.period = one_of<Duration>(random, {10ms, 100ms, 250ms, 1s, 1s, 4s, 60s});
    flow.min_period = std::min(flow.period, one_of<Duration>(random, {50ms, 100ms, 60s}));
    flow.deadline = one_of<Duration>(random, {3ms, 20ms, 60ms, 120ms, 120ms, 1s, 60s});
    flow.q = 0.95;
    flow.priority = static_cast<std::uint8_t>(random.below(4));
    flow.payload_bytes = one_of<std::uint8_t>(random, {1, 5, 5, 5, 9, 20, 64});
    return flow;
}

void spoil(Survey& survey, Random& random) {
    const double lost = one_of(random, {0.0, 0.0, 0.3});
    const double unreliable = one_of(random, {0.0, 0.3});
    const auto noisy = static_cast<Channel>(11 + random.below(16));
    std::erase_if(survey, [&](const RadioSurvey&) { return random.chance(lost); });
    for (RadioSurvey& report : survey) {
        if (random.chance(0.3)) report.noise_dbm[noisy] += 15;
        std::erase_if(report.heard, [&](const HeardLink&) { return random.chance(lost); });
        for (HeardLink& link : report.heard) link.delivery = random.chance(unreliable) ? random.uniform() : 1;
    }
}

}  // namespace

PlanningTask drawn_task(std::uint64_t seed) {
    Random random(seed);
    Plant plant{.radio = drawn_radio(random)};
    const double range_m = 40 * std::pow(10, plant.radio.hardware.tx_power_dbm / 35);
    const double length_m = range_m * one_of(random, {0.3, 2.0, 4.0, 8.0});
    const double width_m = std::min(length_m, range_m * one_of(random, {0.3, 2.0}));
    const std::size_t nodes = one_of<std::size_t>(random, {3, 8, 25, 50, 90});
    const std::size_t gateways = 1 + random.below(3);
    for (std::size_t place = 0; place < nodes; ++place) {
        // Gateways come neither first nor last by address, and addresses have gaps.
        const DeviceEntry device{std::to_string(place), static_cast<Address>((place * 37 + 50) % 101),
                                 place < gateways ? Role::gateway : Role::sensor};
        plant.directory.devices.push_back(device);
        plant.positions.emplace_back(Position{length_m * random.uniform(), width_m * random.uniform()});
        for (auto flows = place < gateways ? 0 : one_of(random, {0, 1, 1, 1, 3}); flows > 0; --flows)
            plant.directory.flows.push_back({.spec = drawn_flow(random, device, plant.directory.flows.size())});
    }
    PlanningTask task = surveyed_plant(plant, seed);
    spoil(task.survey, random);
    return task;
}

PlanningTask grid_task(int columns, int rows, const std::vector<int>& gateways, double reach) {
    PlanningTask task;
    const auto steps = static_cast<int>(reach);
    for (int node = 0; node < columns * rows; ++node) {
        const auto address = static_cast<Address>(node);
        const bool is_gateway = std::ranges::count(gateways, node) > 0;
        if (is_gateway) task.gateways.push_back({address, radio_group(task.gateways.size()), 2});
        if (!is_gateway) task.devices.push_back(address);
        if (!is_gateway) add_flow(task, node, Direction::up, 1s, 500ms);

        RadioSurvey& report = task.survey.emplace_back(RadioSurvey{{address}});
        report.noise_dbm.values.fill(-98);
        const int x = node % columns;
        const int y = node / columns;
        for (int far_y = std::max(y - steps, 0); far_y <= std::min(y + steps, rows - 1); ++far_y) {
            for (int far_x = std::max(x - steps, 0); far_x <= std::min(x + steps, columns - 1); ++far_x) {
                const double distance = std::hypot(far_x - x, far_y - y);
                if (distance == 0 || distance > reach) continue;
                HeardLink& link = report.heard.emplace_back(HeardLink{static_cast<Address>(far_y * columns + far_x)});
                link.signal_dbm.values.fill(static_cast<float>(-84 - 20 * std::log10(distance / reach)));
            }
        }
    }
    return task;
}

FlowSpec& add_flow(PlanningTask& task, int device, Direction direction, Duration period, Duration deadline) {
    return task.flows.emplace_back(FlowSpec{static_cast<FlowId>(task.flows.size()), static_cast<Address>(device),
                                            direction, period, period, deadline, 0.95});
}

}  // namespace punctual::mesh
