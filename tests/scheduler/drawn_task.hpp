#pragma once

#include "punctual/mesh/scheduler/scheduler.hpp"

namespace punctual::mesh {

/// A small plant with any hardware and flows that the files allow, and a survey with holes, noisy channels and links
/// that deliver less than their signal promises.
PlanningTask drawn_task(std::uint64_t seed);

/// Gateways and devices on a square grid, where each hears those within `reach` steps, the nearest best. Gateways
/// stand at the given addresses, which count along the rows from 0. Every device has one slow flow of readings.
PlanningTask grid_task(int columns, int rows, const std::vector<int>& gateways, double reach = 1.5);

/// Adds a flow with a 5-byte payload, and returns it.
FlowSpec& add_flow(PlanningTask& task, int device, Direction direction, Duration period, Duration deadline);

}  // namespace punctual::mesh
