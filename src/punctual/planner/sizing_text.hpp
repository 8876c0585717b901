#pragma once

#include <string>

#include "punctual/planner/fix.hpp"
#include "punctual/planner/headroom.hpp"
#include "punctual/planner/losses.hpp"
#include "punctual/report/summary.hpp"

// Headroom, losses and fixes, for people and as JSON (docs/planning.md).
namespace punctual::planner {

inline constexpr int plan_version = 1;

/// The keys that every answer of `plan` begins with.
report::Json heading_json(const Plant& plant, const PlanOptions& options);
std::string heading_text(const Plant& plant, const PlanOptions& options);

report::Json headroom_json(const Plant& plant, const Headroom& headroom);
std::string headroom_text(const Plant& plant, const Headroom& headroom);

std::string losses_json(const Plant& plant, const Losses& losses, const PlanOptions& options);
std::string losses_text(const Plant& plant, const Losses& losses, const PlanOptions& options);

/// `plant` is the one that was given.
std::string fix_json(const Plant& plant, const Fix& fix, const PlanOptions& options);
std::string fix_text(const Plant& plant, const Fix& fix, const PlanOptions& options);

/// A line.
std::string totals_text(const Plant& plant, const Trial& trial);
/// A list of names that ends in "and N more" if it is long.
std::string first_few(const std::vector<std::string>& names);

}  // namespace punctual::planner
