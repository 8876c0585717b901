#pragma once

#include "punctual/mesh/scheduler/scheduler.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::mesh {

/// The task of planning a whole plant. Its survey is the air's own table of links, cut down as a real one is: each
/// radio keeps its strongest neighbours, with errors, and hears a gateway's radios as one.
PlanningTask surveyed_plant(const Plant& plant, std::uint64_t seed);

}  // namespace punctual::mesh
