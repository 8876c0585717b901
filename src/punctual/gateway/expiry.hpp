#pragma once

#include <optional>

#include "punctual/gateway/config.hpp"
#include "punctual/gateway/segment_index.hpp"

namespace punctual {

/// Which segment of a log goes next, and which times may have gone. The time of day may be wrong, now or when a row
/// was written, and neither must wipe the disk or make the present count as trimmed.
class Expiry {
public:
    /// It reads its notes from `found`, and puts their changes into `changes`, which must outlive it.
    Expiry(const Retention& retention, const Notes& found, Notes& changes);

    /// `newest` is the time of the log's newest row.
    void tick(Instant now, UtcTime utc, const SegmentIndex& index, std::optional<UtcTime> newest);
    /// Call it now and then, when something is written anyway.
    void save_age();

    /// The segment to trim from a log of that many bytes, if any.
    [[nodiscard]] const Segment* due(const SegmentIndex& index, std::uint64_t bytes, bool short_of_room) const;
    /// `left` is the log without it.
    void on_trimmed(const Segment& segment, const SegmentIndex& left);

    /// Whether rows of this time may have been trimmed.
    [[nodiscard]] bool is_past(UtcTime time) const { return time <= horizon_ || (is_ahead(time) && time <= ahead_); }

private:
    [[nodiscard]] bool is_ahead(UtcTime time) const;
    void set_horizons(std::optional<UtcTime> horizon, std::optional<UtcTime> ahead);

    Retention retention_;
    Notes& changes_;
    std::optional<Instant> ticked_at_;
    UtcTime utc_;
    /// Follows the time of day, at no more than twice the pace of the monotonic clock. Rows age by it.
    std::optional<UtcTime> age_clock_;
    std::optional<UtcTime> horizon_;  ///< Rows up to this time may have been trimmed.
    std::optional<UtcTime> ahead_;    ///< The same, for rows whose times have yet to come.
};

}  // namespace punctual
