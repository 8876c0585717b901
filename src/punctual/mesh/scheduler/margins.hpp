#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Whether the region is so small that its links, and not its air, limit what it carries.
bool has_time_to_spare(const Draft& draft);

/// Gives links to parents more windows, in the time that all other slots have left. They reserve nothing, and let a
/// device retry within milliseconds, or carry a load that nobody planned for.
void add_retry_windows(Draft& draft, std::span<const RadioIndex> devices);

}  // namespace punctual::mesh::scheduler
