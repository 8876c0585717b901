#pragma once

#include "punctual/mesh/scheduler/draft.hpp"

namespace punctual::mesh::scheduler {

/// Shares each radio's time among its children, from the gateways outwards, so that an appointment ends shortly before
/// its parent's begins. A child for which there is no room is left to windows. Every radio first keeps a stretch free
/// for those.
void place_appointments(Draft& draft);
/// Adds to a device's appointments, in time that is free of others, until they hold its `appointed_bits`.
void top_up_appointments(Draft& draft, RadioIndex device);

/// Chooses each appointment's channels again, now that the windows are known, and gives it spare ones.
void choose_appointment_channels(Draft& draft);

}  // namespace punctual::mesh::scheduler
