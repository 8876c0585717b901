#pragma once

#include <optional>

#include "punctual/gateway/config.hpp"
#include "punctual/gateway/segment_index.hpp"

namespace punctual {

/// Which segment of a log goes next, and what has gone. The time of day may be wrong, now or when a row was written,
/// and neither must wipe the disk or make the present count as trimmed.
class Expiry {
public:
    /// It reads its notes from `found`, and puts their changes into `changes`, which must outlive it.
    Expiry(const Retention& retention, const Notes& found, Notes& changes);

    /// Nothing ages while the clock's `error` is unknown. `newest` is the time of the log's newest row.
    void tick(Instant now, UtcTime utc, std::optional<Duration> error, const SegmentIndex& index,
              std::optional<UtcTime> newest);
    /// Call it now and then, when something is written anyway.
    void save();

    /// The segment to trim from a log of that many bytes, if any.
    [[nodiscard]] const Segment* due(const SegmentIndex& index, std::uint64_t bytes, bool short_of_room) const;
    /// `left` is the log without it.
    void on_trimmed(const Segment& segment, const SegmentIndex& left);
    /// These are not on the disk, and count as trimmed.
    void forgo(const Holdings& batches, UtcTime date);
    /// This disk may have lost, in `doubt`, the other copies of what a peer has trimmed.
    void inherit(const wire::Trimmed& theirs, const wire::TimeSpan& doubt);
    /// What went early and is held again no longer counts as trimmed.
    void on_held(const Holdings& held);

    [[nodiscard]] bool is_too_old(UtcTime date) const { return date < aged_before_; }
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
        /// Follows the time of day, at no more than twice the pace of the monotonic clock. Rows age by it.
        std::optional<UtcTime> age_clock;
        wire::Trimmed trimmed;
        LogPosition untrimmed_from = 0;
        static auto fields(auto& self) { return std::tie(self.age_clock, self.trimmed, self.untrimmed_from); }
    };

    [[nodiscard]] bool is_ahead(UtcTime time) const;
    void follow_clock(bool came_by_itself);
    void make_final(std::optional<UtcTime> horizon);

    Retention retention_;
    Notes& changes_;
    Kept kept_;
    std::optional<Instant> ticked_at_;
    UtcTime utc_;
    std::optional<UtcTime> aged_before_;
};

}  // namespace punctual
