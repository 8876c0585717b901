#pragma once

#include "punctual/mesh/routers/router.hpp"

// How the default router sends commands: at once, by contention, along the way that costs least time.
namespace punctual::mesh::downward {

/// None if the command has no chance. In a crowd, a spare one needs more time in hand.
const Way* choose(const Outlook& outlook, const Queued& item, bool crowded);
RouterState summarise(const Outlook& outlook);
PathReport forecast(const Outlook& outlook, const FlowSpec& flow);

}  // namespace punctual::mesh::downward
