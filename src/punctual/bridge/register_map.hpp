#pragma once

#include <optional>
#include <string>

#include "punctual/core/directory.hpp"

// A flow's registers follow from its number alone. A name keeps its number for good, so they never move.
// Each further value of a flow has the same addresses in a unit of its own.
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

/// Of the first register of one of the flow's values.
RegisterPlace place_of(FlowId flow, std::size_t variable = 0);
/// The number whose registers include this one, whether or not a flow has it. Nothing for an unknown unit.
std::optional<FlowId> flow_at(RegisterPlace place);
/// Which of that flow's values it is.
std::size_t variable_at(RegisterPlace place);
/// What a value's two registers hold: a float, but for the integers that a float would round.
ValueType register_type(ValueType type);

/// CSV, with a row for each value, in the order of the flows' numbers.
std::string register_map(const Directory& directory);

}  // namespace punctual::bridge
