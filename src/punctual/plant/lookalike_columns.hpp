#pragma once

#include "punctual/plant/sheet.hpp"

namespace punctual {

/// The headings in flows.csv that only their cells can settle. `Fail safe` over "FC" is the user's own column, but over
/// a valve's "100" it is a fail-safe value that would be lost.
std::optional<Sheet::Lookalike> flows_lookalike(const Sheet& flows, std::string_view heading);

}  // namespace punctual
