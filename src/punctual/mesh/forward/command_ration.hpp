#pragma once

#include <map>

#include "punctual/mesh/forward/shedding.hpp"

namespace punctual::mesh {

/// Ranks the commands that enter the mesh at a gateway, and rations those of valves that are not admitted.
///
/// Commands take receive windows, so even one that waits its turn at every hop keeps radios from listening to others.
/// Valves on trial therefore share `most_for_a_trial` of a radio, as whole flows in the order of their ranks. Those
/// that have been given up share the room that a quiet gateway has. The rest get a trickle.
class CommandRation {
public:
    /// Sets the command's tenure. False if it is to be dropped.
    bool admits(Instant now, const FlowSpec& valve, Message& command);

private:
    void review(Instant now);
    bool has_turn_on_trial(const FlowSpec& valve, FlowRank rank);
    bool trickles(Instant now, const FlowSpec& valve, bool is_answering);

    Shedding trials_;  ///< In microseconds of air.
    Shedding all_;     ///< Likewise, of every valve that answers.
    Instant reviewed_at_ = never;
    /// When each valve's commands so far would have gone, at a trickle.
    std::map<FlowId, Instant> paid_until_;
};

}  // namespace punctual::mesh
