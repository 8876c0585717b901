#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

// Between a draft, which has each link once, and a plan, in which each node has its own part.
namespace punctual::mesh::scheduler {

/// Enters a running plan's tree, slots and commands in an empty draft. Nodes that the draft lacks are passed over.
void read_plan(const Plan& running, Draft& draft);

/// Adds all that is new in the draft to the plan that it was read from, or to an empty one.
void write_plan(const Draft& draft, Plan& plan);

}  // namespace punctual::mesh::scheduler
