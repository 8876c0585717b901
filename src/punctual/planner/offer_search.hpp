#pragma once

#include "punctual/planner/offers.hpp"

// Each of these finds and confirms one kind of offer, for the flows that a plan's `trials` did not admit.
namespace punctual::planner {

Offers find_weaker_terms(const Plant& plant, const std::optional<Scenario>& scenario, const std::vector<Trial>& trials,
                         const PlanOptions& options);
Offers find_slower_rates(const Plant& plant, const std::optional<Scenario>& scenario, const std::vector<Trial>& trials,
                         const PlanOptions& options);

}  // namespace punctual::planner
