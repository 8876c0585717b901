#pragma once

#include <cstddef>

// What the scheduler must know of the air format, to size slots.
namespace punctual::mesh {

/// A data frame's header and hop tag.
inline constexpr std::size_t data_overhead_bits = 14 + 32;
/// The body of an acknowledgement with news: the news, and its tag.
inline constexpr std::size_t ack_news_bytes = 9;
inline constexpr std::size_t long_ack_bytes = ack_news_bytes + 3;
/// To a device, one appointment in this many leaves room for such an acknowledgement.
inline constexpr int cycles_per_long_ack = 4;
/// Likewise to a gateway, whose news changes slowly and whose time is the scarcest.
inline constexpr int cycles_per_gateway_news = 64;

}  // namespace punctual::mesh
