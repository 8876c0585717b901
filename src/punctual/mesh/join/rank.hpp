#pragma once

#include <cstddef>
#include <cstdint>

namespace punctual::mesh {

/// The cost of a node's cheapest way to a gateway: the sum of its hops' expected tries, in sixteenths.
using Rank = std::uint16_t;
inline constexpr std::size_t rank_bits = 12;
inline constexpr Rank perfect_hop = 16;
/// A gateway that does not serve starts from here, so that any way to one that does is cheaper.
inline constexpr Rank unserved_rank = 1 << (rank_bits - 1);
inline constexpr Rank no_rank = (1 << rank_bits) - 1;

}  // namespace punctual::mesh
