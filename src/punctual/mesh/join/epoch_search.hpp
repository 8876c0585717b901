#pragma once

#include "punctual/mesh/join/time_keeper.hpp"

namespace punctual::mesh {

/// How a device finds a time, and moves from one epoch to another.
///
/// It sweeps the band with calls while it has no time, or no sign that its gateways are alive. One beacon may be a
/// recording, so it takes a time from an answer to its own call, or from two beacons that agree. A device with a plan
/// moves only if that plan's epoch is failing, so neither a recording nor a forgery takes it off a working one.
/// The other epoch may still be forged, so until that gives it a plan, it looks for its way back.
class EpochSearch {
public:
    EpochSearch(Instant now, JoinState& state, Caller& caller, BeaconSender& beacons, TimeKeeper& keeper);

    /// For a beacon that is not of the device's epoch. True if it has taken that one's time.
    bool on_beacon(Instant now, const HeardBeacon& heard);
    Instant run(Instant now);
    /// As `Joining::search`.
    void sweep(Instant now);
    /// As `Joining::search_gap`.
    [[nodiscard]] Duration turn_gap(Instant now) const;
    /// Where it listens between calls, if not on its home channel.
    [[nodiscard]] std::optional<Channel> channel(Instant now) const;

private:
    /// A time that has been heard of, and not yet confirmed.
    struct Candidate {
        Address sender{};
        Beacon beacon;
        Timetable timetable;
        ClockEstimate clock;
        std::optional<Instant> call_at;  ///< Set once the device may move.
        int calls = 0;
    };
    /// An epoch that the device has had. It goes back only for a later stamp, so a dead time does not come round again.
    struct Past {
        Epoch epoch{};
        Stamp stamp = 0;
        Instant barred_until;  ///< In case that stamp was wrong.
    };

    /// The epoch in which the device last had a plan, and its parent there.
    struct Home {
        Epoch epoch{};
        Timetable timetable;
        ClockMapping mapping;
        Address parent{};
        std::size_t radios = 1;  ///< Of that parent.
        Backoff calls;
        Instant until;  ///< When the calls end.
    };

    [[nodiscard]] const Past* find_past(Epoch epoch) const;
    void remember_epoch(Instant now, Stamp stamp);
    [[nodiscard]] bool is_cut_off(Instant now) const;
    [[nodiscard]] bool others_search(Instant now) const;
    /// From when the gateways' silence is suspicious.
    [[nodiscard]] Instant stale_at() const;
    /// Whether the gateways are silent, and its plan leads nowhere.
    [[nodiscard]] bool is_stranded(Instant now) const;
    [[nodiscard]] bool may_leave_for(Instant now, Address sender, const Beacon& beacon) const;
    void adopt(Instant now, const HeardBeacon& heard);
    void remember_home(Instant now);
    Instant call_home(Instant now);
    void check_way_up(Instant now);
    Instant run_candidate(Instant now);
    /// For a device whose epoch still seems alive.
    Instant run_doubts(Instant now);
    Instant run_sweeps(Instant now);

    JoinState& state_;
    Caller& caller_;
    BeaconSender& beacons_;
    TimeKeeper& keeper_;

    std::optional<Candidate> candidate_;
    Few<Past, 4> pasts_;
    std::optional<Home> home_;
    bool owes_announcement_ = false;
    Backoff sweeps_;
    Backoff doubts_;
    Backoff stranger_probes_;
    Backoff deserter_probes_;  ///< For a parent that has been heard in another epoch.
    Channel resting_channel_;
    Instant rests_until_;
};

}  // namespace punctual::mesh
