#include "punctual/core/value_range.hpp"

#include <fmt/format.h>

namespace punctual {

std::string ValueRange::min_text() const { return min == ValueRange{}.min ? "" : fmt::to_string(min); }
std::string ValueRange::max_text() const { return max == ValueRange{}.max ? "" : fmt::to_string(max); }

}  // namespace punctual
