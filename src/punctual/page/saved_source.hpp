#pragma once

#include <filesystem>
#include <memory>

#include "punctual/page/source.hpp"

namespace punctual::page {

/// Reads a record, on its own terms. `today` gives the map of one that has none. Throws BadInput.
std::unique_ptr<Source> saved_source(const Plant& today, const std::filesystem::path& record);

/// Throws BadInput.
Duration record_length(const std::filesystem::path& record);

}  // namespace punctual::page
