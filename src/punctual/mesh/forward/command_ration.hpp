#pragma once

#include <map>

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/forward/shedding.hpp"

namespace punctual::mesh {

/// Ranks the commands that enter the mesh at a gateway, and rations those of valves that are not admitted.
///
/// Commands take receive windows, so even one that waits its turn at every hop keeps radios from listening to others.
/// Valves on trial therefore share `most_for_a_trial` of a radio, as whole flows in the order of their ranks. Those
/// that have been given up share the room that a quiet gateway has. The rest get a trickle.
///
/// A narrow band runs out of air long before a radio is busy, which shows in tries that fail. While those waste much of
/// the band, only a few of these valves get all their commands, and the others just enough for their watchdogs. So each
/// mark lightens the load, until the promises that are left hold. See journal/rationing-the-band.md.
class CommandRation {
public:
    /// Sets the command's tenure. False if it is to be dropped. `waste` is as `Downward::waste_of`.
    bool admits(Instant now, const FlowSpec& valve, Message& command, Duration waste = {});

private:
    void review(Instant now);
    bool has_radio_time(Instant now, const FlowSpec& valve, const Message& command);
    bool has_air(Instant now, const FlowSpec& valve, FlowRank rank, Duration waste);
    bool has_turn_on_trial(const FlowSpec& valve, FlowRank rank);
    bool trickles(Instant now, const FlowSpec& valve, bool is_answering);

    Shedding trials_;                      ///< In microseconds of air.
    Shedding all_;                         ///< Likewise, of every valve that answers.
    Shedding band_;                        ///< In microseconds of waste, of the valves that are not admitted.
    FadingRate promised_waste_{1s};        ///< Likewise, of those that are.
    std::map<FlowId, Instant> fed_until_;  ///< When each valve that gets no air is due a command.
    Instant reviewed_at_ = never;
    /// When each valve's commands so far would have gone, at a trickle.
    std::map<FlowId, Instant> paid_until_;
};

}  // namespace punctual::mesh
