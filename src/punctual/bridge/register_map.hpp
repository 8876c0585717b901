#pragma once

#include <optional>
#include <string>

#include "punctual/core/directory.hpp"

// A flow's registers follow from its number alone. A name keeps its number for good, so they never move.
namespace punctual::bridge {

/// Two for the value, then the quality, then the age.
inline constexpr int registers_per_flow = 4;
inline constexpr int value_registers = 2;
inline constexpr int registers_per_unit = 1 << 16;
inline constexpr Duration age_unit = 10ms;

struct RegisterPlace {
    int unit = 1;
    int address = 0;  ///< As on the wire, from 0.
};

/// Of the flow's first register.
RegisterPlace place_of(FlowId flow);
/// The number whose registers include this one, whether or not a flow has it. Nothing for an unknown unit.
std::optional<FlowId> flow_at(RegisterPlace place);

/// CSV, with a row for each flow in the order of their registers.
std::string register_map(const Directory& directory);

}  // namespace punctual::bridge
