#pragma once

#include <string_view>

namespace punctual {

/// Whether two texts are certainly one unit, as `m3/h` and `m³ / hr` are. Letter case counts, since `mbar` is not
/// `Mbar`. Devices and gateways must agree on this, so a change of it is a change of the air format.
bool same_unit(std::string_view one, std::string_view other);

}  // namespace punctual
