#pragma once

#include "punctual/core/time.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

// A certificate that is added to a plant ends together with the others. A part checks dates only while its own holds,
// so one that outlasted the others would refuse them all if a renewal were forgotten.
namespace punctual::live {

/// The gateways say so. The state folder's own certificates may be from before a renewal.
void note_certificates_end(const StateFolder& state, UtcTime end);
/// Below zero if the plant's certificates have expired.
Duration life_of_new_certificate(const StateFolder& state);
/// Whether a certificate with that end is from before the last renewal, so that a new one would last longer.
bool has_missed_renewal(const StateFolder& state, UtcTime end);

}  // namespace punctual::live
