#pragma once

#include "punctual/core/list_limits.hpp"

// What a plant's files or a scenario may hold besides. docs/files.md lists the same figures.
namespace punctual::limits {

inline constexpr std::size_t areas = 64;
inline constexpr std::size_t events = 10'000;
inline constexpr std::size_t file_bytes = std::size_t{64} << 20;
/// These bound what a file takes once it is parsed, which may be a hundred times its size.
inline constexpr std::size_t row_bytes = std::size_t{1} << 20;
inline constexpr std::size_t toml_items = 500'000;
inline constexpr std::size_t toml_key_parts = 8;
/// Between a plant's devices, each direction counted.
inline constexpr std::size_t measured_links = 1'000'000;

inline constexpr Range priority{0, 255};
inline constexpr Range position_m{-1e7, 1e7};  ///< Wide enough for map grid coordinates.
inline constexpr Range scenario_s{0, 30 * 86'400};
inline constexpr Range channel{11, 26};

}  // namespace punctual::limits
