#pragma once

#include <nlohmann/json_fwd.hpp>

#include "punctual/page/source.hpp"

namespace punctual::page {

/// What flows.csv says of a flow's values, and for a live sensor its `newest` reading, with its quality at `now`.
nlohmann::ordered_json instrument_json(const Source& source, std::size_t flow, net::MachineTime now);

}  // namespace punctual::page
