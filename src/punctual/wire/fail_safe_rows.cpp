#include "punctual/wire/fail_safe_rows.hpp"

#include <algorithm>
#include <sstream>

namespace punctual::wire {
namespace {

/// The `code` of a command's row for `CommandOutcome::confirmed`.
constexpr std::uint8_t confirmed_code = 0;

struct Place {
    Serial next_serial = 0;
    std::optional<Duration> since_start;
};

Place place_of(const HistoryRow& action) {
    Place place;
    if (std::int64_t since_start_ms = 0; std::istringstream(action.text) >> place.next_serial >> since_start_ms)
        place.since_start = 1ms * std::clamp<std::int64_t>(since_start_ms, 0, codec::max_ticks / 1000);
    return place;
}

}  // namespace

HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty) {
    return {.flow = action.flow,
            .kind = RowKind::fail_safe,
            .serial = number(action.id),
            .at = at,
            .uncertainty = uncertainty,
            .payload = action.payload,
            .text = std::to_string(action.next_serial) + ' ' + std::to_string(action.since_start / 1ms)};
}

bool supersedes(const HistoryRow& action, const HistoryRow& other) {
    const bool of_one_start = action.serial >> fail_safe_count_bits == other.serial >> fail_safe_count_bits;
    return of_one_start ? action.serial > other.serial : action.at > other.at;
}

std::optional<Serial> dividing_serial(const HistoryRow& action) {
    const auto [next_serial, since_start] = place_of(action);
    return since_start == 0us ? std::optional(next_serial) : std::nullopt;
}

bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline) {
    const Place place = place_of(action);
    if (command.serial < place.next_serial) return false;
    // That needs no dates, which may have been set back.
    if (place.since_start == 0us && (command.kind == RowKind::arrival || command.code == confirmed_code)) return true;
    // A command may be on its way as the watchdog fires. The last one before was over a deadline earlier.
    if (command.at + command.uncertainty + deadline < action.at) return false;
    const Duration since_start = place.since_start.value_or(0us);
    if (since_start == 0us) return true;
    // The serial was only a fence. But earlier commands were obeyed before the start, and later ones were issued after
    // it. Dates err a little on the early side, so where both could be true, the nearer one is.
    const Duration way_down = command.kind == RowKind::arrival ? 0us : std::min(deadline, since_start);
    return command.at > action.at - since_start + std::min(action.uncertainty, (since_start - way_down) / 2);
}

}  // namespace punctual::wire
