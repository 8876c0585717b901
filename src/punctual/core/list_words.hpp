#pragma once

#include <array>
#include <string_view>

namespace punctual {

/// As the files spell them, in the order of Role and of Direction.
inline constexpr std::array<std::string_view, 4> role_names{"gateway", "sensor", "actuator", "repeater"};
inline constexpr std::array<std::string_view, 2> direction_names{"up", "down"};

}  // namespace punctual
