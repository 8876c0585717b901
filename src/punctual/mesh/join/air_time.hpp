#pragma once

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
};

/// How a device finds network time in beacons, keeps it, and moves to another epoch.
///
/// - **Finding.** It sweeps the band with calls. One beacon may be a recording, so it takes the time from an answer to
///   its own call, or from two beacons that agree.
/// - **Keeping.** It takes samples from beacons with a newer stamp, which can't have come from itself. When they are
///   overdue it calls its parent. With no newer stamp for long it is an orphan and searches, and at last drops the
///   time.
/// - **Moving.** On hearing another epoch it calls its parent in its own. Only if that one is gone does it
///   confirm the stranger's time and move. So neither a recording nor a forgery takes it off a working plan.
class AirTime {
public:
    AirTime(Instant now, JoinState& state, Caller& caller, BeaconSender& beacons);

    /// True if it is now known to be of this node's epoch and of the present.
    bool on_beacon(Instant now, const HeardBeacon& heard);
    Instant run(Instant now);
    /// Where it listens between calls, if not on its home channel.
    [[nodiscard]] std::optional<Channel> search_channel(Instant now) const;

private:
    /// A time that has been heard of, and not yet confirmed.
    struct Candidate {
        Address sender{};
        Epoch epoch{};
        Rank rank = no_rank;
        Timetable timetable;
        ClockEstimate clock;
        std::size_t radios = 1;
        Instant call_at;
        int calls = 0;
    };
    /// Calls to one neighbour of this epoch, until it answers.
    struct Probe {
        Address neighbour{};
        Instant call_at;
        int calls = 0;
    };
    struct Dropped {
        Epoch epoch{};
        Stamp stamp = 0;
        Instant forgotten_at;
    };

    bool follow(Instant now, const HeardBeacon& heard);
    void consider(Instant now, const HeardBeacon& heard);
    [[nodiscard]] bool may_leave_for(Instant now, Rank offered) const;
    /// Another epoch has been heard, while this one seems to work.
    void on_stranger(Instant now, const HeardBeacon& heard);
    void adopt(Instant now, const HeardBeacon& heard);
    void start_probe(Instant now, Address neighbour);
    [[nodiscard]] Instant sample_overdue_at() const;
    /// Whom to call for a sample. Those that are easiest to reach have the first turns.
    [[nodiscard]] std::optional<Address> upstream_neighbour(int turn) const;
    [[nodiscard]] bool parent_seems_gone(const Probe& failed) const;

    Instant run_candidate(Instant now);
    Instant run_probe(Instant now);
    Instant run_search(Instant now);

    JoinState& state_;
    Caller& caller_;
    BeaconSender& beacons_;

    Crystals crystals_;
    std::optional<Candidate> candidate_;
    std::optional<Probe> probe_;
    std::optional<Dropped> dropped_;
    Few<Epoch, 4> left_;
    bool parent_is_gone_ = false;
    bool owes_announcement_ = false;
    /// Each kind of call backs off while it finds nothing.
    struct Backoff {
        Instant until = Instant::min();
        int times = 0;
    };
    void back_off(Instant now, Backoff& backoff, int first_cycles, int most_doublings);
    Backoff sweeps_;
    Backoff overdue_probes_;
    Backoff stranger_probes_;
    Backoff deserter_probes_;  ///< For a parent that has been heard in another epoch.

    Channel resting_channel_;
    Instant rests_until_;
};

}  // namespace punctual::mesh
