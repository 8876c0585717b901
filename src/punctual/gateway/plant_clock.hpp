#pragma once

#include <optional>
#include <tuple>

#include "punctual/gateway/config.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {

/// The time of day that labels stored rows: the median of this gateway's clock and those of the peers that it watches,
/// so that one clock's step changes nothing. It can't know an error that most of them share.
class PlantClock {
public:
    /// The note that keeps the `steps`. Checkpoints that a step has misdated outlast the gateways' restarts.
    static constexpr const char* steps_note = "date-steps";

    struct Reckoning {
        Duration offset;  ///< From the monotonic clock.
        Duration error;

        static auto fields(auto& self) { return std::tie(self.offset, self.error); }
    };

    PlantClock(Instant now, const WallClock& own, double clock_ppm, std::vector<wire::DateStep> earlier_steps = {})
        : own_(own), drift_(2e-6 * clock_ppm), reckoning_(own_reckoning(now)), steps_(std::move(earlier_steps)) {}

    /// Returns true if there is a new one of the `steps`.
    bool update(Instant now, const Ring& ring);
    /// The last reading before this start had that date. The clocks may have stepped since, and no time have passed.
    void follow_last_life(Instant now, UtcTime last_date);
    /// Goes on from an earlier start on the same monotonic clock, until a peer answers.
    void resume(Reckoning earlier) { reckoning_ = earlier; }

    [[nodiscard]] Reckoning reckoning() const { return reckoning_; }
    [[nodiscard]] UtcTime utc(Instant at) const { return UtcTime{at.time_since_epoch() + reckoning_.offset}; }
    /// More than half of the clocks are within this of `utc`, either way.
    [[nodiscard]] Duration error() const { return reckoning_.error; }
    /// The same, or nothing until a peer's clock has been heard.
    [[nodiscard]] std::optional<Duration> known_error() const {
        return compared_at_ ? std::optional(error()) : std::nullopt;
    }
    /// What the time would be now by each reckoning that this gateway has left in the last few seconds.
    [[nodiscard]] std::vector<wire::TimeSpan> former_dates(Instant now) const;
    /// How far from this gateway's date of a reading that of another copy may be, by its own and its peers' steps.
    [[nodiscard]] wire::DateShifts shifts(Instant now) const;
    [[nodiscard]] const std::vector<wire::DateStep>& steps() const { return steps_; }

private:
    struct Former {
        Instant left_at;
        Duration offset;
        Duration slack{};  ///< The offset may have been that much more.
    };

    [[nodiscard]] Reckoning own_reckoning(Instant now) const;
    void note(const wire::DateStep& step);

    const WallClock& own_;
    double drift_;
    Reckoning reckoning_;
    std::optional<Instant> compared_at_;  ///< When it last took its peers' clocks into account.
    Duration noise_{};                    ///< The largest error with which it read one of them then.
    std::vector<wire::DateStep> steps_;
    std::vector<Former> formers_;
    std::vector<Former> peers_formers_;
};

}  // namespace punctual
