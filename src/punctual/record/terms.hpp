#pragma once

#include <filesystem>

#include "punctual/plant/plant.hpp"

// What a record's flows asked for and where its devices stood, so that later changes to the plant don't change it.
namespace punctual {

inline constexpr const char* terms_file = "terms.json";

void write_terms(const std::filesystem::path& record, const Plant& plant);

/// The plant as it was when `record` was made. What the record does not hold, such as the radio, comes from `today`.
/// Throws BadInput.
Plant recorded_plant(const std::filesystem::path& record, Plant today);

}  // namespace punctual
