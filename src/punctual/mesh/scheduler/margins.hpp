#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Whether the region is so small that its links, and not its air, limit what it carries.
bool has_time_to_spare(const Draft& draft);

/// The share of each channel's time up to which bursts are planned for. Reserves that are used save a crowd from
/// colliding in windows, and those that are not only cost it empty frames (journal/mesh-small-plants.md).
double air_for_bursts(const Draft& draft);

/// Whether a device's link to its parent gets a second appointment, and windows for retries. That takes readings that
/// can't wait a cycle for each failure, and air and time that neither commands nor other readings need. It costs a
/// clean plant nothing, so it does not wait for loss to be measured (journal/mesh-plans-for-loss.md).
bool plans_for_loss(const Draft& draft, RadioIndex device);

/// Gives links to parents more windows, in the time that all other slots have left. They reserve nothing, and let a
/// device retry within milliseconds, or carry a load that nobody planned for.
void add_retry_windows(Draft& draft, std::span<const RadioIndex> devices);

}  // namespace punctual::mesh::scheduler
