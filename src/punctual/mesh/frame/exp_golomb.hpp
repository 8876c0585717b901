#pragma once

#include <bit>

#include "punctual/mesh/frame/bits.hpp"

// Exponential Golomb codes. A value below 2^order takes order + 1 bits, and each doubling two more.
namespace punctual::mesh {

/// The value is below 2^16.
void put_exp_golomb(auto& out, std::uint64_t value, std::size_t order) {
    value += std::uint64_t{1} << order;
    const std::size_t width = std::bit_width(value) - 1;
    out.put(0, width - order);
    out.put_flag(true);
    out.put(value, width);
}

/// Bits that are no such code give a value that is too large.
inline std::uint64_t take_exp_golomb(BitReader& in, std::size_t order) {
    constexpr std::size_t too_wide = 17;
    std::size_t width = order;
    while (width < too_wide && !in.take_flag()) ++width;
    return (std::uint64_t{1} << width) + in.take(width) - (std::uint64_t{1} << order);
}

}  // namespace punctual::mesh
