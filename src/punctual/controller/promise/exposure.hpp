#pragma once

#include <optional>
#include <tuple>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual::control {

/// A time in which a sensor was admitted, but no controller saw what it sent. Misses are assumed for it, and this
/// says which readings they stand for, so that evidence can give them back. It holds no instant of a controller's
/// clock, so any controller can judge it.
struct Exposure {
    /// A reading from before the exposure.
    struct Anchor {
        Serial serial = 0;
        Duration to_end{};  ///< The exposure ended no later than this after that reading was sent.

        static auto fields(auto& self) { return std::tie(self.serial, self.to_end); }
    };

    Serial from = 0;              ///< No earlier reading was sent in it.
    std::optional<Serial> until;  ///< Neither was this reading, or any later one.
    Duration length{};
    /// It began before the reading `from` was sent. Otherwise it may lie anywhere among its readings.
    bool placed = false;
    std::optional<Anchor> anchor;
    /// The least gap between two of its readings, unless the device says more. Zero if the flow can have alarms.
    Duration least_gap{};
    std::optional<UtcTime> ended;  ///< At the latest, by the gateways' time of day.

    /// The same with an end that is this much sooner.
    [[nodiscard]] Exposure shorter(Duration by) const {
        Exposure rest = *this;
        rest.length -= by;
        if (rest.anchor) rest.anchor->to_end -= by;
        if (rest.ended) *rest.ended -= by;
        return rest;
    }
    /// The reading with this serial was sent after it had ended.
    void end_before(Serial serial) { until = std::max(from, std::min(until.value_or(serial), serial)); }

    static auto fields(auto& self) {
        return std::tie(self.from, self.until, self.length, self.placed, self.anchor, self.least_gap, self.ended);
    }
};

}  // namespace punctual::control
