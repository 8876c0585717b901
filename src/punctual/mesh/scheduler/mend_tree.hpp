#pragma once

#include <set>

#include "punctual/mesh/scheduler/running_plan.hpp"

namespace punctual::mesh::scheduler {

/// Devices, each with a node that it must not move to.
using BarredMoves = std::set<std::pair<RadioIndex, RadioIndex>>;

/// Enters a running plan's tree and appointments in an empty draft. Newcomers get a parent, and a device whose link to
/// its parent is lost takes its subtree to another. Returns those two kinds.
std::vector<RadioIndex> mend_tree(Draft& draft, const RunningPlan& running, const BarredMoves& barred);

}  // namespace punctual::mesh::scheduler
