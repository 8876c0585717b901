#include "punctual/wire/fail_safe_rows.hpp"

#include <charconv>

namespace punctual::wire {

HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty) {
    return {.flow = action.flow,
            .kind = RowKind::fail_safe,
            .serial = number(action.id),
            .at = at,
            .uncertainty = uncertainty,
            .payload = action.payload,
            .text = std::to_string(action.next_serial)};
}

bool supersedes(const HistoryRow& action, const HistoryRow& other) {
    const bool of_one_start = action.serial >> fail_safe_count_bits == other.serial >> fail_safe_count_bits;
    return of_one_start ? action.serial > other.serial : action.at > other.at;
}

bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline) {
    // A command may be on its way as the watchdog fires. The last one before was over a deadline earlier.
    if (command.at + command.uncertainty + deadline < action.at) return false;
    Serial next_serial = 0;
    std::from_chars(action.text.data(), action.text.data() + action.text.size(), next_serial);
    return command.serial >= next_serial;
}

}  // namespace punctual::wire
