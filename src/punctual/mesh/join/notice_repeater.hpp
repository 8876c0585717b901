#pragma once

#include "punctual/mesh/join/beacon_sender.hpp"
#include "punctual/mesh/join/parcel_relay.hpp"

namespace punctual::mesh {

/// Tells the latest notice once more to each neighbour that seems to run another plan: the link to it fails every try,
/// or it calls to ask whether this node is still there. Beacons would take several seconds for each hop.
///
/// Such a parcel must contend, and a relay with many windows seldom listens on its home channel. So the notice is also
/// announced on every channel, for whichever of that relay's neighbours is idle.
class NoticeRepeater {
public:
    NoticeRepeater(JoinState& state, ParcelRelay& parcels, BeaconSender& beacons)
        : state_(state), parcels_(parcels), beacons_(beacons) {}

    void on_notice(Instant now, const Parcel& notice);
    void on_call(Instant now, Address caller);
    /// For each parcel that starts at this node.
    void on_sent(Instant now, const Parcel& parcel);
    /// Nothing happens without a recent notice, or if the neighbour has been told.
    void tell(Instant now, Address neighbour);
    /// Call it after each event.
    void run(Instant now);

private:
    void announce(Instant now);

    JoinState& state_;
    ParcelRelay& parcels_;
    BeaconSender& beacons_;
    bool has_announced_ = false;
    std::optional<Parcel> notice_;
    Instant noticed_at_;
    std::optional<Epoch> epoch_;
    Few<Address, 16> told_;
};

}  // namespace punctual::mesh
