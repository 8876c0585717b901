#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "punctual/gateway/log_size.hpp"
#include "punctual/gateway/store.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// What a stretch of the log holds: the unit of reading and of trimming.
struct Segment {
    LogPosition from = 0;
    LogPosition to = 0;       ///< Not included.
    std::uint64_t bytes = 0;  ///< In the store, whether they can be read or not. Only the store changes them.
    std::optional<wire::TimeSpan> times;
    Holdings batches;
    struct Date {
        std::optional<UtcTime> time;
        static auto fields(auto& self) { return std::tie(self.time); }
    };
    Date made;  ///< The latest that its newest batch can have been made, by the gateways' clocks.
    Date born;  ///< The same by `Expiry::age_clock`, which is later if the gateways' clocks had gone back.
    struct Form {
        bool is_packed = false;
        static auto fields(auto& self) { return std::tie(self.is_packed); }
    };
    Form form;
    bool was_left_unpacked = false;  ///< By the store, since this start.

    void add(const BatchId& batch, const wire::TimeSpan& batch_times, std::optional<UtcTime> batch_date) {
        batches.add(batch);
        times = times ? times->joined(batch_times) : batch_times;
        made.time = std::max(made.time, batch_date);
    }
    /// Of its rows' own times. Those are the early ends of readings' intervals, and whatever a controller said.
    [[nodiscard]] UtcTime latest() const { return times ? times->to : UtcTime{}; }
    [[nodiscard]] UtcTime date() const { return made.time.value_or(latest()); }
    /// What it ages from.
    [[nodiscard]] UtcTime birth() const { return std::max(date(), born.time.value_or(UtcTime::min())); }
    static auto fields(auto& self) {
        return std::tie(self.from, self.to, self.bytes, self.times, self.batches, self.made, self.born, self.form);
    }
};

template <>
inline constexpr bool absent_from_old_files<Segment::Date> = true;
template <>
inline constexpr bool absent_from_old_files<Segment::Form> = true;

/// Each closed segment is listed in a note, whose name begins with this.
inline constexpr std::string_view segment_note_prefix = "segment/";
/// Nothing if the note is of another kind, empty or damaged.
std::optional<Segment> listed_segment(const std::string& name, ByteView note);

/// The closed segments of a log in order of date, which after a repair is not the order of position. It keeps the
/// account of their size.
class SegmentIndex {
public:
    explicit SegmentIndex(bool store_packs) : store_packs_(store_packs) {}
    SegmentIndex(const SegmentIndex&) = delete;
    SegmentIndex& operator=(const SegmentIndex&) = delete;

    void add(Segment segment);
    /// `segment` must be one of these.
    Segment take(const Segment& segment);

    [[nodiscard]] const Segment* first_dated() const;
    [[nodiscard]] const Segment* first_born(UtcTime after = UtcTime::min()) const;
    [[nodiscard]] const Segment* last_until(UtcTime time) const;
    [[nodiscard]] const Segment* starting_at(LogPosition position) const;
    /// The last that starts below this position.
    [[nodiscard]] const Segment* last_below(LogPosition position) const;
    [[nodiscard]] const Segment* first_ending_after(LogPosition position) const;
    [[nodiscard]] const Segment* newest_with(const Holdings& wanted, UtcTime no_later) const;
    [[nodiscard]] std::vector<const Segment*> overlapping(const wire::TimeSpan& span) const;
    [[nodiscard]] Holdings holdings() const;
    [[nodiscard]] const LogSize& size() const { return size_; }
    /// The newest of those that `LogSize::emptied` counts.
    [[nodiscard]] const Segment* last_emptied() const;

private:
    [[nodiscard]] bool awaits_packing(const Segment& segment) const {
        return store_packs_ && !segment.form.is_packed && !segment.was_left_unpacked;
    }

    bool store_packs_;
    std::map<std::pair<UtcTime, LogPosition>, Segment> segments_;
    std::map<LogPosition, const Segment*> by_position_;
    std::map<std::pair<UtcTime, LogPosition>, const Segment*> by_birth_;
    std::set<std::pair<UtcTime, LogPosition>> emptied_;
    LogSize size_;
    Duration most_ahead_{};  ///< No row's time is further after its segment's date.
};

}  // namespace punctual
