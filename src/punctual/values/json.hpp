#pragma once

#include <nlohmann/json_fwd.hpp>

#include "punctual/values/payload_format.hpp"

namespace punctual {

/// Adds `value`, which is the first as a number, and where there is something to say `units`, `values` and `fault`.
void add_values(nlohmann::ordered_json& object, const PayloadFormat& format, const Values& values);

/// The row's `min`, `max`, `values`, `description`, `watchdog_ms` and `fail_safe_value`, where it gives them.
nlohmann::ordered_json columns_of(const PayloadFormat& format);

}  // namespace punctual
