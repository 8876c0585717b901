#include "punctual/wire/history_rows.hpp"

#include <algorithm>
#include <sstream>

#include "punctual/wire/audit_rows.hpp"

namespace punctual::wire {
namespace {

/// Two gateways that hear one reading both state a time that covers its sampling, give or take their clocks' errors.
constexpr Duration most_disagreement = 1s;

Duration in_seconds(std::int64_t count) {
    constexpr std::int64_t most = codec::max_ticks / 1'000'000;
    return std::chrono::seconds(std::clamp(count, -most, most));
}

bool allows_any_time(const HistoryRow& reading) {
    return (reading.code & after_clock_step) != 0 && reading.text.empty();
}

/// The row that is kept must still pass for the copy of any third one.
void take_dates(HistoryRow& kept, const HistoryRow& copy) {
    DateShifts shifts;
    for (const HistoryRow* row : {&std::as_const(kept), &copy}) {
        for (const auto& [from, to] : dates_of(*row)) shifts.insert(date_shift(from - kept.at, to - kept.at));
    }
    kept.text = allows_any_time(kept) || allows_any_time(copy) ? "" : to_text(shifts);
    kept.code |= after_clock_step;
}

}  // namespace

HistoryRow dropped_row(FlowId flow, RowKind kind, TimeSpan span) {
    return {.flow = flow,
            .kind = RowKind::dropped,
            .at = span.from,
            .uncertainty = span.to - span.from,
            .code = number(kind)};
}

HistoryRow withdrawal_of(HistoryRow dropped) {
    dropped.code = number(RowKind::dropped);
    return dropped;
}

UtcTime within_range(UtcTime time) {
    const Duration most{codec::max_ticks};
    return std::clamp(time, UtcTime{-most}, UtcTime{most});
}

std::vector<TimeSpan> dates_of(const HistoryRow& reading) {
    const TimeSpan own{reading.at, reading.at + reading.uncertainty};
    std::vector<TimeSpan> dates{own};
    if (reading.text.empty()) return dates;
    std::istringstream words(reading.text);
    for (std::int64_t least = 0, most = 0; words >> least >> most;)
        dates.push_back({own.from + in_seconds(least), own.to + in_seconds(most)});
    return dates;
}

bool is_copy(const HistoryRow& first, const HistoryRow& second) {
    // Labels are not compared. Old stores have copies of a row that earlier gateways labelled at different times.
    if (first.kind != second.kind) return false;
    // One report of an action may have had its value, and another only a digest that the lists did not fit.
    if (first.kind == RowKind::fail_safe)
        return first.payload == second.payload || first.payload.empty() || second.payload.empty();
    if (first.payload != second.payload) return false;
    if (first.kind == RowKind::audit) return tell_the_same(first, second);
    if (first.kind != RowKind::arrival) {
        return std::tie(first.at, first.uncertainty, first.code, first.text) ==
               std::tie(second.at, second.uncertainty, second.code, second.text);
    }
    if (allows_any_time(first) || allows_any_time(second)) return true;
    const auto agree = [](const TimeSpan& one, const TimeSpan& other) {
        return one.overlaps({other.from - most_disagreement, other.to + most_disagreement});
    };
    const std::vector<TimeSpan> dates = dates_of(first);
    return std::ranges::find_first_of(dates, dates_of(second), agree) != dates.end();
}

DateShift date_shift(Duration least, Duration most) {
    return {floor<std::chrono::seconds>(least).count(), ceil<std::chrono::seconds>(most).count()};
}

std::string to_text(const DateShifts& shifts) {
    std::string text;
    for (const auto& [least, most] : shifts) text += std::to_string(least) + ' ' + std::to_string(most) + ' ';
    return text;
}

void take_earlier_date(HistoryRow& kept, const HistoryRow& copy) {
    const bool is_dated_by_gateway = kept.kind == RowKind::arrival || kept.kind == RowKind::fail_safe;
    if (!is_dated_by_gateway || copy.at >= kept.at || copy.at < kept.at - most_disagreement) return;
    kept.at = copy.at;
    kept.uncertainty = copy.uncertainty;
}

void add_once(std::map<Serial, HistoryRow>& rows, HistoryRow row) {
    if (const auto kept = rows.find(row.serial); kept != rows.end()) {
        if (kept->second.payload.empty()) kept->second.payload = row.payload;
        return take_earlier_date(kept->second, row);
    }
    const Serial serial = row.serial;
    rows.emplace(serial, std::move(row));
}

void add_once(HistoryRows& rows, HistoryRow row) {
    std::vector<HistoryRow>& alike = rows[row.serial];
    const auto copy = std::ranges::find_if(alike, [&](const HistoryRow& other) { return is_copy(row, other); });
    if (copy != alike.end()) {
        take_earlier_date(*copy, row);
        take_earlier_date(row, *copy);
        if (row.payload.empty()) row.payload = copy->payload;
        if (copy->payload.empty()) copy->payload = row.payload;
        if (row.kind == RowKind::arrival) {
            if (((copy->code | row.code) & after_clock_step) != 0) take_dates(*copy, row);
            copy->code |= row.code;
        }
        if (row.kind == RowKind::audit && row.at >= copy->at) return;
        // That copy was stored before the upgrade, and the units may have changed since.
        if (row.kind != RowKind::arrival && row.payload.label.meaning == Meaning::unstated) *copy = std::move(row);
        return;
    }
    const auto key = [](const HistoryRow& each) { return std::tie(each.at, each.text, each.uncertainty); };
    const auto place = std::ranges::upper_bound(alike, key(row), {}, key);
    alike.insert(place, std::move(row));
}

}  // namespace punctual::wire
