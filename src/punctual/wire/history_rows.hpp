#pragma once

#include <map>
#include <set>
#include <vector>

#include "punctual/wire/control.hpp"

namespace punctual::wire {

/// Rows of one flow and kind by their serials, each once, though several disks and batches may have it.
///
/// A device whose boot counter has gone back uses serials again, so a serial can have several readings, oldest first.
/// Two controllers may also choose one serial for their rows. A page never ends among the rows of a serial.
using HistoryRows = std::map<Serial, std::vector<HistoryRow>>;

/// A bit in the `code` of an arrival that was stored just after its gateway's time of day had stepped. Another copy
/// may then state another time, which the row's `text` gives as shifts. Rows of 0.3.0 have none, and allow any time.
inline constexpr std::uint8_t after_clock_step = 1;
/// A bit in the `code` of a reading: no controller had its flow admitted, as far as the gateway knew.
inline constexpr std::uint8_t heard_unadmitted = 2;
/// Its opposite. Releases up to 0.4.0 did not set this one, and those before it set neither.
inline constexpr std::uint8_t heard_admitted = 4;

/// A controller's mark reaches the gateways within this, or else they have set its grants aside. So a reading's own row
/// tells of every mark that is older.
inline constexpr Duration mark_memory = 15s;
/// A reading is judged by the changes of its whole interval, which may reach this far beyond the span that was asked
/// for.
inline constexpr Duration most_overhang = longest_life + 1s;

/// The time of the changes of status that bear on the readings of that span.
[[nodiscard]] inline TimeSpan changes_bearing_on(TimeSpan readings) {
    return {readings.from - mark_memory - most_overhang, readings.to + most_overhang};
}

/// From a row's date to that of a possible copy: the least and the most, in seconds.
using DateShift = std::pair<std::int64_t, std::int64_t>;
using DateShifts = std::set<DateShift>;

[[nodiscard]] DateShift date_shift(Duration least, Duration most);
[[nodiscard]] std::string to_text(const DateShifts& shifts);

/// Says that rows of that kind and time may never have been stored.
[[nodiscard]] HistoryRow dropped_row(FlowId flow, RowKind kind, TimeSpan span);
/// Says that those rows have been stored after all. It is a `dropped` row too, which readers of 0.4.0 pass over.
[[nodiscard]] HistoryRow withdrawal_of(HistoryRow dropped);

/// The nearest time that a message can hold.
[[nodiscard]] UtcTime within_range(UtcTime time);
/// The times that copies of this reading may state.
[[nodiscard]] std::vector<TimeSpan> dates_of(const HistoryRow& reading);
/// For two rows of one flow and serial.
[[nodiscard]] bool is_copy(const HistoryRow& first, const HistoryRow& second);

/// Gateways date their copies of a row a little differently. The earliest date stands, as it does in a scan, so that an
/// answer does not depend on which gateway gave it first.
void take_earlier_date(HistoryRow& kept, const HistoryRow& copy);

/// If `rows` has a copy of it, the two become one.
void add_once(HistoryRows& rows, HistoryRow row);
/// The same for rows that are copies whenever they share a serial.
void add_once(std::map<Serial, HistoryRow>& rows, HistoryRow row);

}  // namespace punctual::wire
