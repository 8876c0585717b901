#pragma once

#include "punctual/core/grant.hpp"
#include "punctual/values/payload_format.hpp"
#include "punctual/wire/control.hpp"

namespace punctual {

/// The numbers are those of a Modbus quality register. A client's own memory starts at 0, so 0 is not `good`.
enum class Quality : std::uint16_t {
    none = 0,       ///< There is no value yet, or no such flow.
    good = 1,       ///< Fresh, and its flow is admitted.
    degraded = 2,   ///< Fresh, but its flow is not admitted, so the next one is not promised.
    stale = 3,      ///< The next one is overdue.
    fault = 4,      ///< See `Values::fault`.
    fail_safe = 5,  ///< The valve has reported that its watchdog fired, and has obeyed no command since.
};

std::string_view name(Quality quality);

/// How long after a reading was sampled, or a command issued, the next is overdue.
inline Duration stale_after(const FlowSpec& flow) { return flow.period + flow.deadline; }

Quality quality_of(const Values& values, bool fresh, FlowState state);

/// A stored row is never stale. Only a reading's says how its flow stood.
Quality quality_of(const Values& values, const wire::HistoryRow& row, Direction direction);

}  // namespace punctual
