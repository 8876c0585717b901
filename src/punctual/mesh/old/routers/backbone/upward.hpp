#pragma once

#include "punctual/mesh/old/routers/router.hpp"

// How the router `backbone` sends readings, receipts and proofs. One bound on the delay from each neighbour to the
// controller decides where a message may go, how long it may wait, and whether a flow fits.
namespace punctual::mesh::old::upward {

/// For a node with appointments: whether its messages should contend now, and not wait for the next.
bool should_spill(const Outlook& outlook);
/// What a message needs from when this node lets it go.
Duration time_needed(const Outlook& outlook);
/// From `way`'s neighbour until the controller has the message.
Duration bound_from(const Way& way);
/// The same for a reading that contends at each hop, whatever delay the neighbour tells.
Duration bound_by_hops(const Way& way);
/// Whether its neighbour is the parent, or is nearer than this node.
bool leads_on(const Outlook& outlook, const Way& way);
/// The cheapest way whose bound fits even with the hop to it, or else the one that comes nearest for its cost.
const Way* choose(const Outlook& outlook, const Queued& item);
RouterState summarise(const Outlook& outlook);
PathReport forecast(const Outlook& outlook, const FlowSpec& flow);

}  // namespace punctual::mesh::old::upward
