#pragma once

#include <cstddef>
#include <vector>

namespace punctual::planner {

/// With fewer, an area would stop when it loses one: a reading needs two disks.
inline constexpr std::size_t least_area_gateways = 3;

/// What it costs to part each two cells. It is symmetric, with 0 on the diagonal.
using CellTies = std::vector<std::vector<double>>;

/// For each cell, one of `count` groups, each of `least_area_gateways` cells or more and at most twice the mean.
/// There must be cells enough. The same ties always give the same groups.
std::vector<std::size_t> group_cells(const CellTies& ties, std::size_t count);

}  // namespace punctual::planner
