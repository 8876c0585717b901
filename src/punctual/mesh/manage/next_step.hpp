#pragma once

#include "punctual/mesh/manage/plant_view.hpp"

// How a region's plan follows the health of its links. These are pure functions of what any gateway knows. So a repair
// that is lost on its way, or whose planner dies, is simply found to be needed again.
namespace punctual::mesh {

struct Step {
    bool patch = false;       ///< The plan relies on a link that is lost.
    bool whole_plan = false;  ///< Enough has changed since it was ordered to be worth the air, and that has settled.
    bool is_jammed = false;   ///< The plan is failing, and only a whole one leaves its channels.

    bool operator==(const Step&) const = default;
};

/// For a region that is in force or on its way. The losses that were told before `patched_at` have had their patch.
Step next_step(Instant now, const PlantView& view, const Region& region, Instant patched_at);

/// Whether the region gets a new plan in a second or two, and so can follow every change.
bool is_small(const PlantView& view, const Region& region);
/// Whether its links are breaking for lack of air, so that repairs would break more.
bool is_crowded(Instant now, const PlantView& view, const Region& region);

/// Whether a patch would cost the flows that still arrive. A small region's has too few parts for that.
bool is_short_of_air(const PlantView& view, const Region& region);
/// Whether a device that has lost its parent is better left to its rescue links: air is short, and most heartbeats of
/// its branch arrive. Those links spread the branch over several neighbours, and a patch would give it one
/// (journal/mesh-dead-relays.md).
bool is_rescued(Instant now, const PlantView& view, const Region& region, Address device);

/// Whether a node's report of a lost neighbour says nothing of their link, since one of them is changing plans.
bool is_explained(Instant now, const PlantView& view, Address node, const DeviceReport& report, Address neighbour);
/// Makes the health of links show in a survey. Lost links stay usable, since a poor one is better than none.
void discount(Instant now, const PlantView& view, std::vector<RadioReport>& survey, bool is_for_a_patch,
              const std::function<bool(Address, Address)>& is_lost_too);

}  // namespace punctual::mesh
