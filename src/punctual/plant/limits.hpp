#pragma once

#include <cstddef>

// What a plant or scenario may hold. docs/files.md lists the same figures.
namespace punctual::limits {

/// Addresses and flow numbers have 16 bits. The rest are for broadcast, groups, and names that come and go.
inline constexpr std::size_t devices = 60'000;
inline constexpr std::size_t flows = 60'000;
inline constexpr std::size_t names_ever = 65'000;
inline constexpr std::size_t gateways = 250;
/// A valve's counts twice. More exceed a device's 128 KiB even if it relays nothing.
inline constexpr std::size_t flows_of_a_device = 128;
inline constexpr std::size_t events = 10'000;
inline constexpr std::size_t name_bytes = 64;
inline constexpr std::size_t file_bytes = std::size_t{64} << 20;
/// These bound what a file takes once it is parsed, which may be a hundred times its size.
inline constexpr std::size_t row_bytes = std::size_t{1} << 20;
inline constexpr std::size_t toml_items = 500'000;
inline constexpr std::size_t toml_key_parts = 8;
/// Between a plant's devices, each direction counted.
inline constexpr std::size_t measured_links = 1'000'000;

struct Range {
    double least;
    double most;
};

inline constexpr Range period_ms{1, 86'400'000};
inline constexpr Range deadline_ms{1, 60'000};
inline constexpr Range priority{0, 255};
inline constexpr Range position_m{-1e7, 1e7};  ///< Wide enough for map grid coordinates.
inline constexpr Range scenario_s{0, 30 * 86'400};
inline constexpr Range channel{11, 26};

}  // namespace punctual::limits
