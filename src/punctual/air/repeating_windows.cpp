#include "punctual/air/repeating_windows.hpp"

#include <algorithm>

#include "punctual/core/check.hpp"

namespace punctual {
namespace {

/// Keeps the time since a table's start within 64 bits of nanoseconds.
constexpr std::chrono::years oldest_start{100};

}  // namespace

RepeatingWindows::RepeatingWindows(WindowTable table, const DriftingClock& clock, Duration turnaround, TrueTime now)
    : table_(std::move(table)), clock_(clock), turnaround_(turnaround) {
    const Instant local = clock.local(now);
    check(table_.from >= local - oldest_start && table_.from <= local + furthest_order,
          "a table starts within the last century or the next day");
    check(table_.period >= shortest_table_period && table_.period <= furthest_order,
          "a table's period is from a millisecond to a day");
    const auto& windows = table_.windows;
    check(windows.size() <= most_repeating_windows, "a table has at most 64 windows");
    check(std::ranges::is_sorted(windows, {}, &WindowTable::Window::offset), "a table's windows are sorted by offset");
    check(windows.front().offset >= 0us && windows.back().offset < std::chrono::ceil<Duration>(table_.period),
          "a table's offsets are within its period");
}

TrueWindow RepeatingWindows::operator[](std::int64_t serial) const {
    const WindowTable::Window& window = table_.windows[static_cast<std::size_t>(serial % per_period())];
    const Instant from = table_.period_start(serial / per_period()) + window.offset;
    return {clock_.when(from) - turnaround_, clock_.when(from + window.length), window.channel};
}

std::int64_t RepeatingWindows::last_begun(TrueTime time) const {
    const Instant latest_from = clock_.local(time + turnaround_);
    const std::int64_t period = table_.period_at(latest_from);
    const auto later = std::ranges::upper_bound(table_.windows, latest_from - table_.period_start(period), {},
                                                &WindowTable::Window::offset);
    return period * per_period() + (later - table_.windows.begin()) - 1;
}

}  // namespace punctual
