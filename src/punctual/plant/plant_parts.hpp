#pragma once

#include "punctual/plant/plant.hpp"

namespace punctual {

/// Writes the plant in `from`, which loads as `plant` with `overrides`, as a complex in the new or empty folder `to`.
/// `area_of` has a place in `areas` for each device. The lists keep their rows and their layout, and each scenario
/// keeps the events that concern the area. Returns what else is in `from`, which is not copied. Throws BadInput, and
/// then leaves nothing behind.
std::vector<std::string> write_as_complex(const std::filesystem::path& from, const std::vector<std::string>& overrides,
                                          const Plant& plant, const std::vector<std::string>& areas,
                                          const std::vector<std::size_t>& area_of, const std::filesystem::path& to);

}  // namespace punctual
