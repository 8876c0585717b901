#pragma once

#include "punctual/mesh/join/beacon_sender.hpp"
#include "punctual/mesh/join/parcel_relay.hpp"

namespace punctual::mesh {

/// Spreads better ways up through devices that have restarted together beside a running plan. Their first ranks may
/// rest on neighbours that the same fault has cut off, and scheduled beacons would take 4 s a hop to correct that
/// (journal/mesh-power-dips.md).
class WayNews {
public:
    WayNews(JoinState& state, BeaconSender& beacons, ParcelRelay& parcels)
        : state_(state), beacons_(beacons), parcels_(parcels) {}

    /// The device is sending a parcel of its own.
    void on_sent(Instant now, const Parcel& parcel);
    /// A neighbour that had no plan has one now.
    void on_neighbour_planned(Instant now, const Neighbour& neighbour);
    void run(Instant now);

private:
    void ask_again(Instant now);

    JoinState& state_;
    BeaconSender& beacons_;
    ParcelRelay& parcels_;
    std::optional<Parcel> ask_;  ///< The last parcel that it has sent without a plan.
    Instant asked_at_;
    Rank told_rank_ = no_rank;
};

}  // namespace punctual::mesh
