#pragma once

#include <optional>
#include <tuple>

#include "punctual/core/fail_safe.hpp"
#include "punctual/mesh/station_config.hpp"

namespace punctual::mesh {

/// What a valve's flash keeps of its fail-safe actions: whether any are unreported, which is the last, and a date that
/// is before them all. A valve has no calendar, so it counts on from the last date that a gateway told it, in this life
/// or an earlier one.
class ValveNote {
public:
    struct Unreported {
        RoughDate since{};
        /// The digest of the last action. Without one, there may have been any number.
        std::optional<std::uint32_t> last;

        static auto fields(auto& self) { return std::tie(self.since, self.last); }
    };

    ValveNote(Instant now, FlowId flow, BootCounter& flash);

    /// What the flash says.
    [[nodiscard]] std::optional<Unreported> unreported() const;
    /// Is never 0, and never later than the true date.
    [[nodiscard]] RoughDate date_of(Instant time) const;
    void on_date(Instant now, RoughDate date);

    /// A note that would hide an action is replaced at once. All else waits until the flash can bear it.
    void set(Instant now, const std::optional<Unreported>& unreported);
    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const;

private:
    void write(Instant now, std::uint64_t note);

    FlowId flow_;
    BootCounter& flash_;
    /// From the lowest bit: one for unreported actions, the date, the last one's digest, and one for having that.
    std::uint64_t written_;
    std::uint64_t wanted_ = written_;
    RoughDate told_;
    Instant told_at_;
    Instant paid_at_;  ///< When the writes of this life so far are within what the flash bears.
};

}  // namespace punctual::mesh
