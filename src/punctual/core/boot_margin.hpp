#pragma once

#include <cstdint>

namespace punctual {

/// A boot counter that has gone back goes on this far above the record, for starts that the record may have missed.
inline constexpr std::uint64_t boot_margin = 64;

}  // namespace punctual
