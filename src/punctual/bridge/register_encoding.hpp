#pragma once

#include <array>

#include "punctual/values/variables.hpp"

namespace punctual::bridge {

/// Enough for the widest type. A coil or discrete input is one word of 0 or 1.
using Words = std::array<std::uint16_t, 4>;

/// How a number is kept in registers or in a bit: value = raw × scale + offset.
struct Encoding {
    ValueType type = ValueType::uint16;
    double scale = 1;
    double offset = 0;
    bool low_word_first = false;
    /// What an integer holds for no value. By default the lowest of a signed type, and the highest of an unsigned one.
    std::optional<double> blank;

    /// How many addresses it takes.
    [[nodiscard]] int width() const;
    /// Rounded to the nearest for an integer type, and perhaps beyond the type's limits.
    [[nodiscard]] double raw(double value) const;
    [[nodiscard]] bool fits(double value) const;
    /// A number beyond the type's limits gives the nearer limit. NaN stands for no value, which in a bit is 0.
    [[nodiscard]] Words words_of(double raw) const;
    /// Nothing for a subnormal number. A round float in the wrong word order is one, and would shut a valve.
    [[nodiscard]] std::optional<double> value_in(std::span<const std::uint16_t> words) const;
};

}  // namespace punctual::bridge
