#pragma once

#include "punctual/mesh/join/parcel_relay.hpp"

namespace punctual::mesh {

/// Tells the latest notice once more to each neighbour that seems to run another plan: the link to it fails every try,
/// or it calls to ask whether this node is still there. Beacons would take several seconds for each hop.
class NoticeRepeater {
public:
    NoticeRepeater(JoinState& state, ParcelRelay& parcels) : state_(state), parcels_(parcels) {}

    void on_notice(const Parcel& notice);
    /// Nothing happens without a recent notice, or if the neighbour has been told.
    void tell(Instant now, Address neighbour);
    /// Call it after each event.
    void run(Instant now);

private:
    JoinState& state_;
    ParcelRelay& parcels_;
    std::optional<Parcel> notice_;
    std::optional<Epoch> epoch_;
    Few<Address, 16> told_;
};

}  // namespace punctual::mesh
