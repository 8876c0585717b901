#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "punctual/core/flow.hpp"
#include "punctual/core/value_range.hpp"

namespace punctual {

enum class Role : std::uint8_t { gateway, sensor, actuator, repeater };

struct DeviceEntry {
    std::string name;
    Address address{};
    Role role = Role::sensor;
    std::uint32_t hardware = 0;  ///< Goes up when the transmitter is replaced, which changes its key.

    bool operator==(const DeviceEntry&) const = default;
};

struct FlowEntry {
    std::string name;
    std::string loop;  ///< Empty for none.
    FlowSpec spec;

    bool operator==(const FlowEntry&) const = default;
};

struct FlowRange {
    FlowId flow{};
    ValueRange range;

    bool operator==(const FlowRange&) const = default;
};

/// The lists of devices and flows: all that gateways and controllers know of a plant.
/// Addresses and flow numbers are small, but may have gaps and need not follow the order of the lists.
struct Directory {
    std::uint64_t version = 1;  ///< Goes up with every change to a running plant.
    std::vector<DeviceEntry> devices;
    std::vector<FlowEntry> flows;
    std::vector<FlowRange> ranges;  ///< Of the flows that have a `min` or a `max`.

    bool operator==(const Directory&) const = default;
};

/// Looking up a flow that has none gives the range of all finite values.
inline std::map<FlowId, ValueRange> ranges_by_flow(const Directory& directory) {
    std::map<FlowId, ValueRange> ranges;
    for (const auto& [flow, range] : directory.ranges) ranges[flow] = range;
    return ranges;
}

}  // namespace punctual
