#pragma once

#include "punctual/mesh/join/beacon_sender.hpp"
#include "punctual/mesh/join/caller.hpp"

namespace punctual::mesh {

/// Between a notice and its start, calls the new plan's next hops whose clocks no beacon has brought. To ask in the new
/// plan's own slots would hold messages up for two cycles. A gateway that returns seldom gets a call through to a
/// relay, but is idle and hears everything, so its neighbours tell it their clocks unasked.
class ClockCalls {
public:
    ClockCalls(JoinState& state, Caller& caller, BeaconSender& beacons)
        : state_(state), caller_(caller), beacons_(beacons) {}

    void on_notice(Instant now);
    Instant run(Instant now);

private:
    Instant run_greetings(Instant now);
    Instant run_calls(Instant now);

    JoinState& state_;
    Caller& caller_;
    BeaconSender& beacons_;
    int greetings_left_ = 0;
    Instant greet_at_;
    Instant call_at_ = never;
};

}  // namespace punctual::mesh
