#pragma once

#include "punctual/page/board.hpp"

namespace punctual::page {

/// A time for which a loop was not whole: some flow of it was degraded or refused.
struct LoopOutage {
    std::string loop;
    TrueTime from;
    std::optional<TrueTime> until;  ///< Absent while it lasts.
    /// The flow at fault, if it ended because that was closed, removed or put in another loop, and not because it was
    /// back.
    std::string taken_out;
    bool first_known = false;  ///< It began with a flow that had been pending.

    bool operator==(const LoopOutage&) const = default;
};

/// Those that reach into the steps that the board holds, by loop and then in order.
std::vector<LoopOutage> loop_outages(const Board& board);

}  // namespace punctual::page
