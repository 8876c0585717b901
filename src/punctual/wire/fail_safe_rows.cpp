#include "punctual/wire/fail_safe_rows.hpp"

#include <cstdlib>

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
    return command.serial >= std::strtoull(action.text.c_str(), nullptr, 10);
}

}  // namespace punctual::wire
