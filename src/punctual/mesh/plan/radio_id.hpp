#pragma once

#include <compare>
#include <cstdint>

#include "punctual/core/ids.hpp"

namespace punctual::mesh {

/// One radio of a device or gateway. A device has only radio 0.
struct RadioId {
    Address node{};
    std::uint8_t radio = 0;

    auto operator<=>(const RadioId&) const = default;
};

/// Two radios of a gateway that answered to one address would spoil each other's acknowledgements. So each joins a
/// group address of its own, and frames go to that. A gateway's group is its place among the listed gateways.
enum class RadioGroup : std::uint8_t {};

/// No device has an address from here on.
inline constexpr std::uint16_t first_group_address = 65'000;
inline constexpr std::uint8_t most_radios = 16;
/// Gateways that are this many places apart share their addresses, and should be out of each other's earshot.
inline constexpr std::size_t radio_groups = (number(broadcast) - first_group_address) / most_radios;

constexpr RadioGroup radio_group(std::size_t place) { return static_cast<RadioGroup>(place % radio_groups); }
constexpr Address radio_address(RadioGroup group, std::uint8_t radio) {
    return static_cast<Address>(first_group_address + number(group) * most_radios + radio);
}

}  // namespace punctual::mesh
