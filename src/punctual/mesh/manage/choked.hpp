#pragma once

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// Whether the plan in force has collapsed for lack of gateways that are ready again, and the calls of its devices
/// choke the parts of the plan that would bring those in. A new epoch then ends that a minute sooner. It is true only
/// at the gateway that plans for a majority.
bool is_choked(Instant now, const PlantView& view);

}  // namespace punctual::mesh
