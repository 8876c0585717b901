#pragma once

#include <cstdint>
#include <optional>

#include "punctual/core/value_range.hpp"

namespace punctual {

/// A digest of the names, types and units of a flow's values: see `meaning_of`. Any two parts work out the same one
/// from the same row, whatever else their lists hold.
enum class Meaning : std::uint32_t {
    unstated,    ///< Of bare bytes, and of whatever 0.3.0 or an earlier release has sent or stored.
    bare_float,  ///< Of a row that gives no values and no units.
};

/// Says under which row of flows.csv a payload was made. It stays with the payload on the wire and on the disks.
struct Label {
    Meaning meaning = Meaning::unstated;  ///< As the payload's sender knew it.
    /// The lists had another meaning by then, as the controller knew them or the gateway that heard the payload.
    bool outdated = false;
    std::optional<ValueRange> limits;  ///< The `min` and `max` of those lists, unless it is outdated.

    bool operator==(const Label&) const = default;
};

}  // namespace punctual
