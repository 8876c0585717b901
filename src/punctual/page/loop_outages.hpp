#pragma once

#include "punctual/page/board.hpp"

namespace punctual::page {

/// A time for which a loop was not whole: some flow of it was degraded or refused.
struct LoopOutage {
    std::string loop;
    TrueTime from;
    std::optional<TrueTime> until;  ///< Absent while it lasts.
    bool closed = false;  ///< It ended because the flow at fault was closed or removed, and not because that was back.

    bool operator==(const LoopOutage&) const = default;
};

/// Those that reach into the steps that the board holds, by loop and then in order.
std::vector<LoopOutage> loop_outages(const Board& board);

}  // namespace punctual::page
