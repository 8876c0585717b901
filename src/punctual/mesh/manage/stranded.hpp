#pragma once

#include "punctual/mesh/manage/round.hpp"

namespace punctual::mesh {

/// The devices with flows that now send to the gateway which is leaving, and to which a complete round without that
/// gateway gives no sound way.
std::vector<Address> stranded_by(Instant now, const Round& round, const PlantView& view);

}  // namespace punctual::mesh
