#pragma once

#include <optional>
#include <utility>

#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {

/// Tells from a sensor's serials that it froze or restarted, which no trouble on its path could make them show.
class PauseWatch {
public:
    /// Takes the readings that arrive, in order. If the sensor stopped after the one before, returns when that was
    /// sent.
    std::optional<Instant> on_reading(Serial serial, Instant sent, const FlowSpec& spec) {
        const Instant before = std::exchange(sent_, sent);
        const Duration gap = sent - before;
        const auto readings = static_cast<std::int64_t>(std::min(serial - serial_, serial_block));
        const bool new_block = serial / serial_block != std::exchange(serial_, serial) / serial_block;
        const Duration unused = gap - readings * scaled(spec.period, 1 / untold_gap);
        // One that sends only now and then has not stopped.
        if (!std::exchange(kept_period_, unused <= 0us) || gap < notice) return std::nullopt;
        const bool restarted = new_block && readings > 2 * (gap / spec.min_period + 2);
        return restarted || unused >= std::max(spec.period, notice / 2) ? std::optional(before) : std::nullopt;
    }

private:
    Serial serial_ = 0;
    Instant sent_ = long_ago;
    bool kept_period_ = false;
};

}  // namespace punctual::control
