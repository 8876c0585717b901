#pragma once

#include <string>
#include <string_view>

#include "punctual/plant/mistakes.hpp"

namespace punctual {

/// Adds a mistake, and returns false, if the text is past `limits::toml_items` or `limits::toml_key_parts`.
/// toml++ has no such limits, and recurses once for each part of a dotted key.
bool check_toml_size(std::string_view text, const std::string& file, Mistakes& mistakes);

}  // namespace punctual
