#pragma once

#include <span>
#include <vector>

#include "punctual/mesh/scheduler/draft.hpp"

// Which neighbours a device sends readings to in windows, and how many windows each link should have.
namespace punctual::mesh::scheduler {

/// Says what a device needs of the links to and from its parent.
void size_parent_links(Draft& draft, RadioIndex device);

/// Gives these devices their `alternate` and `rescue` links, the most loaded first, since tables fill.
void add_other_ways_up(Draft& draft, std::span<const RadioIndex> devices);

/// The planned nodes that a device could send readings to in windows, the best first.
std::vector<RadioIndex> possible_parents(Draft& draft, RadioIndex device);

}  // namespace punctual::mesh::scheduler
