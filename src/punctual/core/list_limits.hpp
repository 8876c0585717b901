#pragma once

#include <cstddef>

// What a plant's lists may hold, whether they come from its files or from a program. docs/files.md has the same
// figures.
namespace punctual::limits {

/// Addresses and flow numbers have 16 bits. The rest are for broadcast, groups, and names that come and go.
inline constexpr std::size_t devices = 60'000;
inline constexpr std::size_t flows = 60'000;
inline constexpr std::size_t names_ever = 65'000;
inline constexpr std::size_t gateways = 250;
/// A valve's counts twice. More exceed a device's 128 KiB even if it relays nothing.
inline constexpr std::size_t flows_of_a_device = 128;
inline constexpr std::size_t name_bytes = 64;
inline constexpr std::size_t units_bytes = 32;
inline constexpr std::size_t description_bytes = 200;

struct Range {
    double least;
    double most;
};

inline constexpr Range period_ms{1, 86'400'000};
inline constexpr Range deadline_ms{1, 60'000};
inline constexpr Range watchdog_ms{1, 7 * period_ms.most};

}  // namespace punctual::limits
