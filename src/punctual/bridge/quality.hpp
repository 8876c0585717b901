#pragma once

#include <string_view>

#include "punctual/controller/status.hpp"
#include "punctual/core/bytes.hpp"
#include "punctual/core/value_range.hpp"

namespace punctual::bridge {

/// The numbers are those of a quality register. A client's own memory starts at 0, so 0 is not `good`.
enum class Quality : std::uint16_t {
    none = 0,      ///< There is no value yet, or no such flow.
    good = 1,      ///< Fresh, and its flow is admitted.
    degraded = 2,  ///< Fresh, but its flow is not admitted, so the next one is not promised.
    stale = 3,     ///< The next one is overdue.
    fault = 4,     ///< The device says that it is bad, or it is not a finite number within the flow's range.
};

std::string_view name(Quality quality);

/// How long after a reading was sampled, or a command issued, the next is overdue.
inline Duration life_of(const FlowSpec& flow) { return flow.period + flow.deadline; }

Quality quality_of(const Payload& payload, bool fresh, const ValueRange& range, FlowState state);

}  // namespace punctual::bridge
