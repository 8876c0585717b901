#include "complex_load/plant.hpp"

#include <fmt/core.h>

namespace punctual::complex_load {
namespace {

/// Of the flow at this place in its area.
FlowSpec terms_at(std::size_t place) {
    if (place < 180) return {{}, {}, Direction::down, 250ms, 100ms, 60ms, 0.99, 0};
    if (place < 340) return {{}, {}, Direction::up, 250ms, 50ms, 120ms, 0.95, 1};
    if (place < 1268) return {{}, {}, Direction::up, 1s, 50ms, 120ms, 0.95, 2};
    if (place < 2014) return {{}, {}, Direction::up, 1s, 1s, 500ms, 0.95, 3};
    return {{}, {}, Direction::up, 4s, 4s, 1s, 0.9, 3};
}

void add_flow(Directory& directory, FlowSpec spec) {
    spec.id = static_cast<FlowId>(directory.flows.size());
    spec.device = static_cast<Address>(directory.devices.size());
    const bool valve = spec.direction == Direction::down;
    const std::string name = fmt::format("{}-{}", valve ? "PV" : "PT", 1000 + number(spec.id));
    directory.devices.push_back({name, spec.device, valve ? Role::actuator : Role::sensor});
    directory.flows.push_back({name + (valve ? ".OUT" : ".PV"), "", spec});
}

}  // namespace

Directory directory_of(std::size_t areas) {
    Directory directory;
    for (std::size_t i = 0; i < areas * gateways_per_area; ++i)
        directory.devices.push_back({fmt::format("GW-{}", i + 1), static_cast<Address>(i), Role::gateway});
    for (std::size_t i = 0; i < areas * flows_per_area; ++i) add_flow(directory, terms_at(i % flows_per_area));
    return directory;
}

Directory with_one_more_sensor(Directory directory) {
    ++directory.version;
    add_flow(directory, terms_at(flows_per_area - 1));
    return directory;
}

std::size_t gateway_of(FlowId flow) {
    return area_of(flow) * gateways_per_area + number(flow) % (gateways_per_area + 1) % gateways_per_area;
}

bool bursts(FlowId flow, std::size_t sensors) {
    const std::size_t place = number(flow) % flows_per_area;
    return place >= 340 && place < 340 + sensors;
}

}  // namespace punctual::complex_load
