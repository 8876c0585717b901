#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

namespace punctual::mesh {

/// A number from 0 up in a few bits: `unit` x (2^(code / `steps`) - 1), so with an even relative error above `unit`.
template <int width, int steps, int per_unit = 1>
struct LogCode {
    static constexpr std::size_t bits = width;
    static constexpr std::uint32_t largest = (1U << width) - 1;

    static std::uint8_t encode(double value) {
        const float code = steps * std::log2(1 + std::max(0.0F, static_cast<float>(value)) * per_unit) + 0.5F;
        return static_cast<std::uint8_t>(std::min<float>(code, largest));
    }

    static float decode(std::uint32_t code) { return values.at(code); }

private:
    static inline const auto values = [] {
        std::array<float, largest + 1> all{};
        for (std::size_t code = 0; code < all.size(); ++code)
            all.at(code) = (std::exp2(static_cast<float>(code) / steps) - 1) / per_unit;
        return all;
    }();
};

}  // namespace punctual::mesh
