#include "punctual/wire/history_rows.hpp"

#include <algorithm>

namespace punctual::wire {
namespace {

/// Two gateways that hear one reading both state a time that covers its sampling, give or take their clocks' errors.
constexpr Duration most_disagreement = 1s;

bool is_copy(const HistoryRow& first, const HistoryRow& second) {
    if (first.kind != RowKind::arrival || second.kind != RowKind::arrival)
        return HistoryRow::fields(first) == HistoryRow::fields(second);
    const auto long_before = [](const HistoryRow& earlier, const HistoryRow& later) {
        return earlier.at + earlier.uncertainty + most_disagreement < later.at;
    };
    if (first.payload != second.payload) return false;
    if (first.code == after_clock_step || second.code == after_clock_step) return true;
    return !long_before(first, second) && !long_before(second, first);
}

}  // namespace

void add_once(HistoryRows& rows, HistoryRow row) {
    std::vector<HistoryRow>& alike = rows[row.serial];
    const auto copy = std::ranges::find_if(alike, [&](const HistoryRow& other) { return is_copy(row, other); });
    if (copy != alike.end()) {
        // It must still pass for the copy of any third one.
        if (row.kind == RowKind::arrival) copy->code |= row.code;
        return;
    }
    const auto place = std::ranges::upper_bound(alike, row.at, {}, &HistoryRow::at);
    alike.insert(place, std::move(row));
}

}  // namespace punctual::wire
