#pragma once

#include <cstdint>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

/// Names one fail-safe action of a valve. The high bits tell the valve's starts apart, and the rest count from 0.
enum class FailSafeId : std::uint64_t {};
inline constexpr int fail_safe_id_bits = 56;
inline constexpr int fail_safe_count_bits = 28;

/// What a valve has told a gateway: its watchdog has fired, and its application has taken the `fail_safe_value`, if
/// its row has one.
struct FailSafeEvidence {
    FlowId flow{};
    FailSafeId id{};
    /// It happened between this and `uncertainty` later, on the gateway's clock.
    Instant at;
    Duration uncertainty{};
    /// Empty if the valve's own program decided what to do, or if the value was too long for a message.
    Payload payload;
    /// From then on, the valve obeyed no command with a lower serial. After a restart this is only its fence.
    Serial next_serial = 0;
    /// Up to this many earlier actions were never reported, since the valve had no room to remember them.
    std::uint32_t forgotten = 0;
};

}  // namespace punctual
