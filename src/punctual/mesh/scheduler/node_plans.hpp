#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

// From a draft, which has each link once, to a plan, in which each node has its own part.
namespace punctual::mesh::scheduler {

/// `plan` is empty.
void write_plan(const Draft& draft, Plan& plan);

}  // namespace punctual::mesh::scheduler
