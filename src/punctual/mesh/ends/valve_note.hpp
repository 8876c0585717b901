#pragma once

#include <optional>

#include "punctual/core/fail_safe.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual::mesh {

/// What a valve's flash keeps of its fail-safe actions: whether any are unreported, and a date that is before them all.
/// A valve has no calendar, so it counts on from the last date that a gateway told it, in this life or an earlier one.
class ValveNote {
public:
    ValveNote(Instant now, FlowId flow, BootCounter& flash);

    /// Set if the flash says that actions are unreported.
    [[nodiscard]] std::optional<RoughDate> unreported_since() const;
    /// Is never 0, and never later than the true date.
    [[nodiscard]] RoughDate date_of(Instant time) const;
    void on_date(Instant now, RoughDate date);

    /// That actions are unreported is written at once. All else waits until the flash can bear it.
    void set(Instant now, std::optional<RoughDate> unreported_since);
    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

private:
    void write();

    FlowId flow_;
    BootCounter& flash_;
    std::uint64_t written_;  ///< The date, and below it a bit for unreported actions.
    std::uint64_t wanted_ = written_;
    RoughDate told_;
    Instant told_at_;
    Instant paid_at_;  ///< When the writes of this life so far are within what the flash bears.
};

}  // namespace punctual::mesh
