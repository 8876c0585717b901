#pragma once

#include <optional>
#include <string>
#include <vector>

#include "punctual/page/board.hpp"
#include "punctual/scenario/flow_events.hpp"

namespace punctual::page {

/// One thing that is wrong, and the flows that are marked for it. A gateway's alarm may have none.
struct Alarm {
    std::string cause;
    std::optional<Address> blame;  ///< Absent if no one device is.
    std::string reason;            ///< That of its first flow to be marked for this very thing, or else of its first.
    TrueTime since;                ///< Likewise.
    TrueTime marked_since = end_of_time;  ///< Its flows may have been marked for other causes before.
    std::uint8_t priority = 0;            ///< The most important among its flows.
    std::vector<std::size_t> flows;
    const Spell* spell = nullptr;  ///< If it is a gateway's. It lies in the board.
    bool first_known = false;      ///< Before `marked_since` its flow was pending, or its gateway's state was unknown.
    std::vector<Address> merged_blames;  ///< Those of the alarms that `fewer` has made into this one.

    [[nodiscard]] std::vector<Address> all_blamed() const { return blame ? std::vector{*blame} : merged_blames; }
};

/// Groups the flows that are degraded or refused at `step`, by cause and device to blame. The gravest comes first.
///
/// A gateway at fault has an alarm for as long as that lasts, ahead of the others, with the flows that blame it.
/// A flow that was marked when a device on its way up fell silent belongs to that device's alarm, whatever its own
/// cause. If more than three devices have one cause and each harms only itself, they share an alarm.
std::vector<Alarm> alarms_at(const Board& board, Board::Step step);

/// More at once is a flood, which no operator can work through.
inline constexpr std::size_t most_alarms = 10;

/// Merges alarms until `most` are left, and keeps their order. First those of one cause become one, beginning with the
/// cause that has most. Then the least grave become one whose cause is "several".
std::vector<Alarm> fewer(std::vector<Alarm> alarms, std::size_t most = most_alarms);

}  // namespace punctual::page
