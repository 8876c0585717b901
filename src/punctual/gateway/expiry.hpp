#pragma once

#include <optional>

#include "punctual/gateway/config.hpp"
#include "punctual/gateway/segment_index.hpp"

namespace punctual {

/// What the age clock has gained on the time that is known to have passed. Rows don't age by that.
struct AgeClockGain {
    Duration time{};
    static auto fields(auto& self) { return std::tie(self.time); }
};

template <>
inline constexpr bool absent_from_old_files<AgeClockGain> = true;

/// Which segment of a log goes next, and what has gone. The time of day may be wrong, now or when a row was written,
/// and neither must wipe the disk or make the present count as trimmed.
///
/// So rows age by a clock of their own, and go in the order of their births by that clock.
class Expiry {
public:
    /// Reads its notes from `found`, and puts their changes into `changes`, which must outlive this object.
    Expiry(const Retention& retention, const Notes& found, Notes& changes);

    /// Nothing ages while the clock's `error` is unknown. `newest` is the time of the log's newest row.
    void tick(Instant now, UtcTime utc, std::optional<Duration> error, const SegmentIndex& index,
              std::optional<UtcTime> newest);
    /// Call it now and then, when something is written anyway.
    void save();

    /// The age clock follows the time of day, but at between one and two times the pace of the monotonic clock. A blank
    /// store has none until it has heard a peer's clock.
    [[nodiscard]] std::optional<UtcTime> age_clock() const { return kept_.age_clock; }
    [[nodiscard]] Duration gain() const { return kept_.gain.time; }
    /// When a batch of that date, which came in that page, was born by this disk's age clock. It has no less of its
    /// life left here than on the sender's disk.
    UtcTime adopt(UtcTime date, const wire::Page& page);
    [[nodiscard]] bool has_expired(UtcTime date, UtcTime birth) const {
        return is_too_old(date) && birth + retention_.age + kept_.gain.time < kept_.age_clock;
    }
    /// Whether a full log would trim such a batch before any that it has.
    [[nodiscard]] bool would_go_first(UtcTime date, UtcTime birth, const SegmentIndex& index) const;
    /// The segment to trim, if any.
    [[nodiscard]] const Segment* due(const SegmentIndex& index, bool is_full) const;
    /// `left` is the log without that segment.
    void on_trimmed(const Segment& segment, const SegmentIndex& left);
    /// The batches are not on the disk, and count as trimmed.
    void forgo(const Holdings& batches, UtcTime date);
    /// This disk may have lost, in `doubt`, the other copies of what a peer has trimmed.
    void inherit(const wire::Trimmed& theirs, const wire::TimeSpan& doubt);
    /// What went early and is held again no longer counts as trimmed.
    void on_held(const Holdings& held);

    /// Whether that disk may have trimmed rows of this time.
    [[nodiscard]] bool is_past(const wire::Trimmed& disk, UtcTime time) const {
        return time <= disk.horizon() || (is_ahead(time) && time <= std::max(disk.ahead, disk.misdated));
    }
    [[nodiscard]] const wire::Trimmed& trimmed() const { return kept_.trimmed; }
    /// No entry from here on has been trimmed.
    [[nodiscard]] LogPosition untrimmed_from() const { return kept_.untrimmed_from; }
    /// Whether a note of what was trimmed is damaged.
    [[nodiscard]] static bool is_damaged(const Notes& found);

private:
    struct Kept {
        std::optional<UtcTime> age_clock;
        wire::Trimmed trimmed;
        LogPosition untrimmed_from = 0;
        AgeClockGain gain;
        static auto fields(auto& self) {
            return std::tie(self.age_clock, self.trimmed, self.untrimmed_from, self.gain);
        }
    };

    [[nodiscard]] bool is_too_old(UtcTime date) const { return date < aged_before_; }
    [[nodiscard]] bool is_ahead(UtcTime time) const;
    /// What the time of day would be, had it never gone back behind that age clock.
    [[nodiscard]] UtcTime present_by(std::optional<UtcTime> age_clock) const {
        return std::max(utc_, age_clock.value_or(utc_));
    }
    void follow_clock(bool came_by_itself);
    void make_final(std::optional<UtcTime> horizon);

    Retention retention_;
    Notes& changes_;
    Kept kept_;
    std::optional<UtcTime> latest_trimmed_;  ///< The latest date of a segment that this disk itself has trimmed.
    std::optional<Instant> ticked_at_;
    bool was_set_back_ = false;  ///< The age clock, for rows that are not listed yet.
    UtcTime utc_;
    std::optional<UtcTime> aged_before_;
};

}  // namespace punctual
