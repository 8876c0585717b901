#pragma once

#include <functional>
#include <string>
#include <vector>

namespace punctual::sim {

/// Calls `branch` for each number below `count`, each in a copy of this process, and gives what they return. So many
/// futures of one simulation share the cost of its past, and the simulation itself stays where it is.
///
/// `jobs` copies run at a time, and `on_done` is told how many have ended. No other thread may be running, and the
/// simulation must write no record. Throws std::runtime_error if a branch throws or dies.
std::vector<std::string> run_branches(std::size_t count, std::size_t jobs,
                                      const std::function<std::string(std::size_t)>& branch,
                                      const std::function<void(std::size_t)>& on_done);

}  // namespace punctual::sim
