#pragma once

#include <vector>

#include "punctual/core/fail_safe.hpp"

namespace punctual::mesh {

/// Consecutive fail-safe actions of one valve, all with one value, as they travel in a proof's body.
/// A loss travels alone, as an action with a `lost_since`. A report without actions is a call for the date, and
/// with a `since_start_ms` it also tells of a start since which the valve has obeyed no command.
struct FailSafeReport {
    /// A proof's first byte comes before the report.
    static constexpr std::size_t most_bytes = max_payload_bytes - 1;
    /// With the longest head that a proof can have, it is then no longer than a small parcel. A plan need not have room
    /// for more on a valve's way up. One action with the digest of its value is so short.
    static constexpr std::size_t short_bytes = 25;

    struct Action {
        std::uint64_t age_ms = 0;  ///< When the report set out, rounded down.
        Serial serials_since = 0;  ///< From the report's `next_serial` up to the valve's of that time.
    };

    Serial next_serial = 0;  ///< The valve's at the first action. It may have gone on since.
    FailSafeId first{};
    std::uint64_t since_start_ms = 0;  ///< Of the first action, as in `FailSafeEvidence`.
    RoughDate lost_since{};
    Payload value;  ///< Its label has only the meaning.
    /// A loss's `last_lost`, or else the `value_digest` of a value that is left out.
    std::optional<std::uint32_t> digest;
    std::vector<Action> actions;

    [[nodiscard]] std::vector<std::uint8_t> bytes() const;
    static std::optional<FailSafeReport> from_bytes(ByteView bytes);
    /// The report set out between `sent_after` and `now`.
    [[nodiscard]] std::vector<FailSafeEvidence> unpack(FlowId flow, Instant sent_after, Instant now) const;
};

}  // namespace punctual::mesh
