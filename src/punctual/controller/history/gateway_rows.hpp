#pragma once

#include <map>
#include <set>

#include "punctual/wire/control.hpp"

namespace punctual::control {

/// Lets only changes into the gateways' history. The state in which a controller first finds a gateway is a change only
/// if history's last row has another, so that row waits until the gateways have said what they have.
class GatewayRows {
public:
    void on_stored(Address from, const wire::GatewayStates& states);
    /// Takes the row of a gateway's new state.
    void add(Instant now, wire::HistoryRow row);
    /// Gives the rows to write now, in a plant of that many gateways.
    std::vector<wire::HistoryRow> take(Instant now, std::size_t gateways);
    /// For a keeper, once for each other keeper's departure: its own states, where history's last rows have others.
    /// Their serials are above `after`.
    std::vector<wire::HistoryRow> take_corrections(std::uint64_t departures, UtcTime date, Serial after);

private:
    wire::GatewayStates stored_;
    std::set<Address> answered_;
    std::set<FlowId> seen_;  ///< The gateways that have had their first row.
    std::vector<wire::HistoryRow> waiting_;
    Instant waiting_since_;
    std::map<FlowId, wire::HistoryRow> own_;  ///< The last row of each gateway, whether it was written or not.
    std::uint64_t departures_ = 0;
};

}  // namespace punctual::control
