#pragma once

#include <tuple>
#include <vector>

#include "punctual/core/fail_safe.hpp"

namespace punctual::mesh {

/// Consecutive fail-safe actions of one valve, all with one value, as they travel in a proof's body.
/// A loss travels alone, as an action with a `lost_since`. A report without actions is a call for the date.
struct FailSafeReport {
    struct Action {
        std::uint64_t age_ms = 0;  ///< When the report set out, rounded down.
        Serial serials_since = 0;  ///< From the valve's `next_serial` of that time up to the report's.

        static auto fields(auto& self) { return std::tie(self.age_ms, self.serials_since); }
    };

    Serial next_serial = 0;  ///< Whole, for a gateway that does not know the flow's block.
    FailSafeId first{};
    RoughDate lost_since{};
    Meaning meaning{};
    std::uint8_t value_size = 0;
    PayloadBytes value;  ///< Without the zeros that fill it up to `value_size`.
    std::vector<Action> actions;

    static auto fields(auto& self) {
        return std::tie(self.next_serial, self.first, self.lost_since, self.meaning, self.value_size, self.value,
                        self.actions);
    }

    void set_value(const Payload& payload);
    /// Whether it fits a message.
    [[nodiscard]] bool fits() const;
    [[nodiscard]] bool is_well_formed() const;
    /// The report set out between `sent_after` and `now`. The payloads' labels have only their meaning.
    [[nodiscard]] std::vector<FailSafeEvidence> unpack(FlowId flow, Instant sent_after, Instant now) const;
};

}  // namespace punctual::mesh
