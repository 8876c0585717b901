#pragma once

#include "punctual/mesh/join/backoff.hpp"
#include "punctual/mesh/join/beacon_sender.hpp"
#include "punctual/mesh/join/caller.hpp"

namespace punctual::mesh {

/// A beacon with a right tag, and what is known of it.
struct HeardBeacon {
    const Reception& reception;
    const Beacon& beacon;
    bool is_answer = false;   ///< To this node's own call, so it is of the present whatever it says.
    bool is_on_time = false;  ///< It is of this node's epoch, and agrees with its time.
    bool is_vouched = false;  ///< Its statement is right under the hop key.

    [[nodiscard]] Address sender() const { return reception.frame.source; }
    /// Its time, with a rate that is yet unknown.
    [[nodiscard]] ClockEstimate first_estimate(const Hardware& hardware) const {
        return {{reception.started_at, beacon.sent_at}, most_drift(hardware.clock_ppm)};
    }
    [[nodiscard]] Duration lead_over(const ClockEstimate& clock) const {
        return beacon.sent_at - clock.mapping.to_network(reception.started_at);
    }
};

/// Keeps a device's time, once it has one. It takes samples from beacons with a newer stamp, which can't have come from
/// the device itself, or with the same stamp from upstream. When they are overdue it calls for one.
///
/// Such calls to one neighbour are a probe. A probe of the parent also tells whether that is still there.
class TimeKeeper {
public:
    TimeKeeper(JoinState& state, Caller& caller, BeaconSender& beacons);

    /// Takes this beacon's time, in place of any other.
    void start(Instant now, const HeardBeacon& heard);
    /// For a beacon of this epoch. True if it is of the present.
    bool on_beacon(Instant now, const HeardBeacon& heard);
    Instant run(Instant now);

    /// Nothing happens without a parent, or during another probe.
    void probe_parent(Instant now);
    /// Each of the other neighbours upstream has its turn.
    void probe_another(Instant now);
    [[nodiscard]] bool is_probing() const { return probe_.has_value(); }
    /// It has not answered its last probe, nor been heard since.
    [[nodiscard]] bool parent_is_silent() const { return parent_is_silent_; }

private:
    struct Probe {
        Address neighbour{};
        Instant call_at;
        int calls = 0;
    };

    void take_sample(Instant now, const HeardBeacon& heard, bool is_upstream);
    void start_probe(Instant now, Address neighbour);
    [[nodiscard]] Instant sample_overdue_at() const;
    /// Whom to call for a sample. Those that are easiest to reach have the first turns.
    [[nodiscard]] std::optional<Address> upstream_neighbour(int turn) const;

    JoinState& state_;
    Caller& caller_;
    BeaconSender& beacons_;
    Crystals crystals_;
    std::optional<Probe> probe_;
    Backoff overdue_probes_;
    int others_probed_ = 0;
    bool parent_is_silent_ = false;
};

}  // namespace punctual::mesh
