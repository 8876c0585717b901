#include "punctual/wire/fail_safe_rows.hpp"

#include <algorithm>
#include <sstream>

namespace punctual::wire {

HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty) {
    const std::string start = action.since_start > 0us ? ' ' + std::to_string(action.since_start / 1ms) : "";
    return {.flow = action.flow,
            .kind = RowKind::fail_safe,
            .serial = number(action.id),
            .at = at,
            .uncertainty = uncertainty,
            .payload = action.payload,
            .text = std::to_string(action.next_serial) + start};
}

bool supersedes(const HistoryRow& action, const HistoryRow& other) {
    const bool of_one_start = action.serial >> fail_safe_count_bits == other.serial >> fail_safe_count_bits;
    return of_one_start ? action.serial > other.serial : action.at > other.at;
}

bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline) {
    // A command may be on its way as the watchdog fires. The last one before was over a deadline earlier.
    if (command.at + command.uncertainty + deadline < action.at) return false;
    Serial next_serial = 0;
    std::int64_t since_start_ms = 0;
    std::istringstream(action.text) >> next_serial >> since_start_ms;
    if (command.serial < next_serial) return false;
    if (since_start_ms <= 0) return true;
    // The serial was only a fence. But earlier commands were obeyed before the start, and later ones were issued after
    // it. Dates err a little on the early side, so where both could be true, the nearer one is.
    const Duration since_start = 1ms * std::min(since_start_ms, codec::max_ticks / 1000);
    const Duration way_down = command.kind == RowKind::arrival ? 0us : std::min(deadline, since_start);
    return command.at > action.at - since_start + std::min(action.uncertainty, (since_start - way_down) / 2);
}

}  // namespace punctual::wire
