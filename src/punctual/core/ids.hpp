#pragma once

#include <cstdint>
#include <type_traits>

namespace punctual {

/// A device's or gateway's address on the air. A gateway's also names it on the wire.
enum class Address : std::uint16_t {};
inline constexpr Address broadcast{0xffff};

/// A flow's number. It stays the same for as long as the flow's name does.
enum class FlowId : std::uint16_t {};

/// Names a message within its flow. Each message's is one more than the last, except that a sender that has
/// restarted, or a controller that takes a valve over, jumps ahead. It never repeats and never goes back.
/// A restarted device jumps to a multiple of `serial_block`.
using Serial = std::uint64_t;
inline constexpr Serial serial_block = Serial{1} << 14;

template <class Enum>
constexpr auto number(Enum id) {
    return static_cast<std::underlying_type_t<Enum>>(id);
}

}  // namespace punctual
