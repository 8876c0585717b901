#pragma once

#include <string>

#include "punctual/planner/planner.hpp"

namespace punctual::planner {

/// Every flow, with its fate in each trial (docs/planning.md).
std::string plan_json(const Plant& plant, const Plan& plan, const PlanOptions& options);

/// The text for people comes in parts: this of the last trial so far, each time that `make_plan` has made one.
std::string admissions_text(const Plant& plant, const Plan& plan, const PlanOptions& options);
/// What follows the admissions: the causes, the offers and the headroom.
std::string details_text(const Plant& plant, const Plan& plan);

}  // namespace punctual::planner
