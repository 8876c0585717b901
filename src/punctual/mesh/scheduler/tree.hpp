#pragma once

#include "punctual/mesh/scheduler/command_routes.hpp"
#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Gives every device that has a way a parent, and decides which links get appointments. It starts from shortest paths
/// and then moves one subtree at a time, by simulated annealing, to spare busy radios, weak links and air. `router`
/// tells it which relays commands will need.
void grow_tree(Draft& draft, CommandRouter& router);

}  // namespace punctual::mesh::scheduler
