#include "punctual/wire/fail_safe_rows.hpp"

#include <sstream>

namespace punctual::wire {
namespace {

struct Particulars {
    std::uint32_t forgotten = 0;
    Serial next_serial = 0;
};

Particulars particulars_of(const HistoryRow& action) {
    std::istringstream words(action.text);
    Particulars found;
    words >> found.forgotten >> found.next_serial;
    return found;
}

}  // namespace

HistoryRow fail_safe_row(const FailSafeEvidence& action, UtcTime at, Duration uncertainty) {
    return {.flow = action.flow,
            .kind = RowKind::fail_safe,
            .serial = number(action.id),
            .at = at,
            .uncertainty = uncertainty,
            .payload = action.payload,
            .text = std::to_string(action.forgotten) + ' ' + std::to_string(action.next_serial)};
}

std::uint32_t forgotten_before(const HistoryRow& action) { return particulars_of(action).forgotten; }

bool supersedes(const HistoryRow& action, const HistoryRow& other) {
    const bool of_one_start = action.serial >> fail_safe_count_bits == other.serial >> fail_safe_count_bits;
    return of_one_start ? action.serial > other.serial : action.at > other.at;
}

bool comes_after(const HistoryRow& command, const HistoryRow& action, Duration deadline) {
    // A command may be on its way as the watchdog fires. The last one before was over a deadline earlier.
    if (command.at + command.uncertainty + deadline < action.at) return false;
    return command.serial >= particulars_of(action).next_serial;
}

}  // namespace punctual::wire
