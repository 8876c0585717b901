#pragma once

#include "punctual/mesh/old/routers/router.hpp"

// How the default router sends commands: at once, by contention, along the way that costs least time.
namespace punctual::mesh::old::downward {

/// From `way`'s neighbour to the valve.
Duration bound_from(const Way& way);
/// None for a spare command that has too little time in hand, of which it needs more in a crowd.
const Way* choose(const Outlook& outlook, const Queued& item, bool crowded);
RouterState summarise(const Outlook& outlook);
PathReport forecast(const Outlook& outlook, const FlowSpec& flow);

}  // namespace punctual::mesh::old::downward
