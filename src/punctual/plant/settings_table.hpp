#pragma once

#include "punctual/plant/toml_section.hpp"

namespace punctual {

/// The plant.toml of a plant that loads, with these overrides, for writing a changed copy.
toml::table settings_table(const std::filesystem::path& folder, const std::vector<std::string>& overrides);

/// Its `[radio]`, which is added if there is none.
toml::table& radio_table(toml::table& settings);

}  // namespace punctual
