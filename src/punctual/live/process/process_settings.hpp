#pragma once

#include <cstddef>
#include <filesystem>

namespace punctual::live {

/// Asks the kernel for what a node's process needs and may have without privilege: all the descriptors that it is
/// allowed, and a prompt turn on a core when it wakes.
void prepare_for_real_time();

/// The cores that this process may run on.
std::size_t usable_cores();

/// This program's path as it was given. /proc/self/exe stays with the old file when that or a link to it is replaced.
std::filesystem::path installed_program();

}  // namespace punctual::live
