#pragma once

#include <memory>
#include <optional>
#include <string>

#include "punctual/bridge/register_layout.hpp"

// The default map. A flow's registers follow from its number alone. A name keeps its number for good, so they never
// move. Each further value of a flow has the same addresses in a unit of its own.
namespace punctual::bridge {

/// Two for the value, then the quality, then the age.
inline constexpr int registers_per_flow = 4;
inline constexpr int value_registers = 2;
/// What an age register counts.
inline constexpr Duration age_unit = 10ms;

std::unique_ptr<RegisterLayout> default_layout(bool low_word_first);

/// Of the first register of one of the flow's values.
RegisterPlace place_of(FlowId flow, std::size_t variable = 0);
/// The number whose registers include this one, whether or not a flow has it. Nothing for an unknown unit.
std::optional<FlowId> flow_at(RegisterPlace place);

/// CSV, with a row for each value, in the order of the flows' numbers.
std::string register_map(const Directory& directory);

}  // namespace punctual::bridge
