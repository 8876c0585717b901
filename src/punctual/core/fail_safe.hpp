#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

/// Names one fail-safe action of a valve. The high bits tell the valve's starts apart, and the rest count from 0.
enum class FailSafeId : std::uint64_t {};
inline constexpr int fail_safe_id_bits = 56;
inline constexpr int fail_safe_count_bits = 28;

/// A time of day as a valve knows it: whole seconds since 1970, which err on the early side.
enum class RoughDate : std::uint32_t {};

inline RoughDate rough_date(UtcTime time) {
    const std::int64_t seconds = floor<std::chrono::seconds>(time.time_since_epoch()).count();
    return static_cast<RoughDate>(std::clamp<std::int64_t>(seconds, 0, UINT32_MAX));
}
inline UtcTime time_of(RoughDate date) { return UtcTime{std::chrono::seconds{number(date)}}; }

/// A gateway's answer to a valve's report.
struct FailSafeAnswer {
    static constexpr int digest_bits = 24;

    /// Tells apart the actions that a valve can have waiting, and those of its other starts.
    static std::uint32_t digest_of(FailSafeId id) {
        constexpr int count_bits = 8;
        const std::uint64_t start = number(id) >> fail_safe_count_bits;
        return static_cast<std::uint32_t>(((start + (start >> 16)) << count_bits) + number(id)) % (1U << digest_bits);
    }

    std::uint32_t last = 0;  ///< The digest of an action that is on two disks, as are those before it.
    RoughDate date{};        ///< When the answer set out.

    bool operator==(const FailSafeAnswer&) const = default;
};

/// One item of what a valve has told a gateway.
struct FailSafeEvidence {
    enum class Kind : std::uint8_t {
        /// Its watchdog has fired, and its application has taken the `fail_safe_value`, if its row has one.
        action,
        /// It has forgotten actions, from between `lost_since` and `at`, that no gateway had confirmed.
        loss,
        /// It has nothing to report, and wants an answer only for the date.
        call,
        /// It has restarted, and had obeyed no command since then by `at`.
        start,
    };

    FlowId flow{};
    FailSafeId id{};
    /// It happened between this and `uncertainty` later, on the gateway's clock.
    Instant at;
    Duration uncertainty{};
    /// Empty if the valve's own program decided what to do, or if only the `value_digest` fitted a message.
    Payload payload;
    /// From then on, the valve obeyed no command with a lower serial. After a restart this is only its fence.
    Serial next_serial = 0;
    Kind kind = Kind::action;
    RoughDate lost_since{};
    /// If it had obeyed no command since its start, the time from that start until `at`. Otherwise 0.
    Duration since_start{};
    std::optional<std::uint32_t> value_digest;
    /// The digest of the last action that a loss stands for, if the valve knows it. Once that action is stored, so are
    /// all before it, and nothing is lost.
    std::optional<std::uint32_t> last_lost;
};

/// Stands for a fail-safe value that is too long for a report.
std::uint32_t fail_safe_digest(const PayloadBytes& value);

}  // namespace punctual
