#pragma once

#include <string>
#include <vector>

#include "punctual/wire/control.hpp"

namespace punctual {

/// Says that acknowledged rows may be missing from an answer.
struct HistoryGap {
    enum class Cause : std::uint8_t {
        unanswered,             ///< Too few disks could be read. A later answer may have the rows.
        lost,                   ///< No disk may have them: both copies were lost, or they are past retention.
        never_stored,           ///< A controller or gateway had to drop them.
        forgotten_fail_safes,   ///< A valve forgot fail-safe actions before it had reported them.
        unreported_fail_safes,  ///< A valve's watchdog has run out, and it has yet to report. A later answer may have
                                ///< that.
        unplaced,               ///< Removed flows may have been in a loop that was asked for, and are left out.
    };

    Cause cause = Cause::unanswered;
    std::string reason;                                   ///< For a person.
    wire::TimeSpan span{UtcTime::min(), UtcTime::max()};  ///< No row of another time is missing for this reason.
    std::vector<FlowId> flows;                            ///< None stands for all that were asked for.
};

/// Adds it, or widens the span of one that is otherwise the same.
void add_gap(std::vector<HistoryGap>& gaps, HistoryGap gap);
/// All the reasons in one line, which is empty if there is no gap.
[[nodiscard]] std::string reasons_of(const std::vector<HistoryGap>& gaps);
/// What a stored row of the kind `dropped` says.
[[nodiscard]] HistoryGap gap_of(const wire::HistoryRow& dropped);

}  // namespace punctual
