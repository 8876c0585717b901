#pragma once

#include "punctual/air/span.hpp"
#include "punctual/swarm/trial.hpp"

// What a trial's faults do to the gateways' stores, in the terms of the fault model. All of it follows from the faults
// that were drawn, and none from what the gateways made of them.
namespace punctual::swarm {

/// The time that gateways have to copy a lost store's rows again, or to catch up, if nothing else is wrong.
inline constexpr Duration repair_time = 10s;

/// Events that keep each gateway off while the lists leave it out.
std::vector<Event> outages_of_unlisted(const Trial& trial);

/// When a gateway, its disk or its wires do not work, in order. One that has left the lists for good is not missed.
Spans gateway_troubles(const Trial& trial);

/// Whether two gateways have lost their disks by then, or part of them, without a calm `repair_time` in between. A disk
/// is lost too when its gateway leaves the lists for good. A restart loses none.
bool loses_two_disks(const Trial& trial, TrueTime by = end_of_time);
/// Whether that happens, and over half of the gateways of some list lose theirs at some time. Here it counts as
/// a loss to leave the lists for a while, or to come into them: either way the disk lacks checkpoints.
bool loses_most_disks(const Trial& trial);

/// Whether all the gateways of the first lists are ever off at once.
bool has_a_blackout(const Trial& trial);

}  // namespace punctual::swarm
