#pragma once

#include "punctual/controller/promise/exposure.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {

/// What the reports of one life of a sensor have said that still matters once that life is over.
struct SensorLife {
    Serial from = 0;          ///< The next serial at the first report of `spell`.
    std::uint64_t block = 0;  ///< The highest that the device had entered. Its next life begins above that.
    std::uint32_t spell = 0;  ///< As in `SendingLog`.
    Duration period{};

    bool operator==(const SensorLife&) const = default;
    static auto fields(auto& self) { return std::tie(self.from, self.block, self.spell, self.period); }
};

/// What is known of when a sensor sent its readings, and so how many of them an `Exposure` can hold.
class SendingRecord {
public:
    /// This reading, which is settled, was sent at or after that instant.
    void on_sent(Serial serial, Instant sent_after);
    /// Takes a proof that has `sending`, and whose readings are all `settled` or not. Returns true if `life` changed.
    bool on_report(const Proof& report, bool settled);
    /// Takes what another controller was told.
    void inherit(const SensorLife& life);
    [[nodiscard]] const std::optional<SensorLife>& life() const { return present_; }

    /// The time until `end`, of which no reading from `from` on was sent before `quiet_since`.
    [[nodiscard]] Exposure exposure(Serial from, Instant quiet_since, Instant end) const;
    /// The soonest that the reading `next` will be sent if the sensor keeps its pace, or else about its `period`.
    [[nodiscard]] std::optional<Instant> due(Serial next, Duration period) const;

    /// Leaves the device's present life out of an exposure, if its first reading came after that had `ended`.
    void leave_out_later_life(Exposure& exposure, Instant ended) const;
    /// The most readings that the exposure can hold, or `at_most` if that is fewer.
    [[nodiscard]] std::int64_t most_in(const Exposure& exposure, std::int64_t at_most) const;
    /// The least gap between its readings. Zero if that is not known, or if the device may have restarted among them.
    [[nodiscard]] Duration pace_in(const Exposure& exposure) const;

private:
    /// Every reading from some serial, and before `until`, followed the one before it by `gap` or more.
    struct Stretch {
        Serial until = 0;
        Duration gap{};
    };
    struct Sent {
        Serial serial = 0;
        Instant after;
    };

    [[nodiscard]] Stretch stretch_from(Serial serial, const Exposure& exposure) const;
    [[nodiscard]] Duration least_gap_in(const Exposure& exposure) const;
    /// The first serial of the life that the exposure's `until` belongs to, if that may be another than that of `from`.
    [[nodiscard]] std::optional<Serial> later_life(const Exposure& exposure) const;
    /// The most lives that lay between that of the reading `from` and the one that began with `later`.
    [[nodiscard]] std::int64_t lives_between(Serial from, Serial later) const;
    /// How many readings from `from`, and before `until`, fit the exposure if the first had `left` of it to go.
    [[nodiscard]] std::int64_t fitting(const Exposure& exposure, Serial from, Serial until, Duration left) const;

    std::optional<Sent> last_sent_;
    /// Of the latest report.
    SendingLog log_;
    Serial reported_next_ = 0;
    Instant reported_at_ = long_ago;
    std::optional<SensorLife> present_;
    std::optional<SensorLife> earlier_;
};

}  // namespace punctual::control
