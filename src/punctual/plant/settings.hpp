#pragma once

#include <map>

#include "punctual/plant/mistakes.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual {

/// Fills in the plant's name and radio from plant.toml, and then from each of `overrides`.
void read_settings(const std::filesystem::path& folder, const std::vector<std::string>& overrides, Plant& plant,
                   Mistakes& mistakes);

/// Every setting as `read_settings` leaves it, in words, by its key in plant.toml. Throws BadInput.
std::map<std::string, std::string> setting_values(const std::filesystem::path& folder,
                                                  const std::vector<std::string>& overrides);

/// A trace by its name and a checksum of its contents, or "(none)".
std::string trace_in_words(const std::optional<std::filesystem::path>& path);

}  // namespace punctual
