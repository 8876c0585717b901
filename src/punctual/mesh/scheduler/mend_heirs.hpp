#pragma once

#include <map>
#include <span>

#include "punctual/mesh/scheduler/running_plan.hpp"

namespace punctual::mesh::scheduler {

/// A device's place in the tree of a patch.
struct Seat {
    std::optional<RadioIndex> parent;
    /// The device whose running appointments it takes the times of. A relay that has an heir gets none.
    std::optional<RadioIndex> times_of;
};
/// Only for the devices whose place differs from that in the running plan.
using Seats = std::map<RadioIndex, Seat>;

/// Finds an heir for each relay that its children have lost: a leaf that hears them and the relay's parent. The heir
/// takes over the relay's appointments in both directions, so no link carries more than it was planned for. New
/// appointments would find no time between the windows that busy nodes have open (journal/mesh-dead-relays.md).
///
/// `bits` is each device's load on its running link up.
Seats seat_heirs(const Draft& draft, const RunningPlan& running, std::span<const double> bits);

}  // namespace punctual::mesh::scheduler
