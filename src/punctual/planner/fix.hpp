#pragma once

#include "punctual/planner/losses.hpp"

namespace punctual::planner {

struct Proof {
    std::uint64_t site_seed = 0;
    Trial trial;
};

struct Fix {
    /// The given plant, with any new devices after its own.
    Plant plant;
    Trial before;
    /// The new plant on its own seeds and, unless nothing helps it, on two that the search never saw. If anything was
    /// added, those have other site seeds too.
    std::vector<Proof> proofs;
    /// Under its own site seed it has `enough_share`, and admits every flow.
    /// Flows whose device the scenario stops or cuts off are left out of that.
    bool enough = false;
    bool sturdy = false;           ///< That holds on the other seeds too.
    std::optional<Losses> losses;  ///< Of the new plant, if it was to outlast any one.
};

enum class Aim : bool { carry_the_load, outlast_any_one_loss };

/// Adds repeaters, then radios, then gateways, each only if simulation shows that it helps.
/// Where the result falls short on another seed, it adds what that one needs too.
/// To outlast any one loss, it also puts a twin beside each device whose loss costs a loop for good.
/// A plant with measured links can only get radios.
Fix find_fix(const Plant& plant, const std::optional<Scenario>& scenario, const PlanOptions& options,
             Aim aim = Aim::carry_the_load);

}  // namespace punctual::planner
