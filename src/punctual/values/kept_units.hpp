#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "punctual/core/instrument.hpp"

// A flow keeps its units for good. Programs and Modbus registers give and take bare numbers, which they would go on
// giving in the old units. Only the spelling may change. See journal/kept-units.md.
namespace punctual {

/// The operator's word that two spellings name one unit, each as "OLD=NEW".
using SameUnits = std::set<std::string>;

/// Why a flow with this `past`, the oldest first, can't have the units of `row`. Empty if it can.
std::string other_units(std::span<const FormatRevision> past, std::span<const Variable> row, const SameUnits& same);

/// The values `before`, with the units of `row`. Nothing if `Fillings` joins the two spellings by itself.
std::optional<std::vector<Variable>> respelt(std::vector<Variable> before, std::span<const Variable> row);

}  // namespace punctual
