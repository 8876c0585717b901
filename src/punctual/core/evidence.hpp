#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

// What the mesh tells a gateway about a flow. Instants are on the clock of whoever holds the value.
namespace punctual {

/// A reading, or a valve's receipt for a command, whose end-to-end tag was right.
/// A receipt repeats its command's serial and payload; the flow's direction tells which this is.
struct Arrival {
    FlowId flow{};
    Serial serial = 0;
    Payload payload;
    /// It was sent no sooner than this: every hop rounds against the message. So its device was alive at
    /// or after this instant, and a reading is on time until `sent_after` + D.
    Instant sent_after;
    /// It was sent no later than `sent_after` plus this.
    Duration uncertainty{};
    /// False if the sender's router had given the flow up, and sent this only because there was room.
    bool fits = true;
};

/// Whether a router can carry a flow within its <D, q>, and if not, why.
enum class Verdict : std::uint8_t {
    fits,
    path_too_slow,  ///< Even an idle path's bound is over D.
    weak_link,      ///< The device's own links lose too much.
    busy_relay,     ///< The path's bound is over D because of other traffic.
    shed,           ///< Its path has no room for all flows, and it gave way.
    over_rate,      ///< The application sends faster than the flow's `min_period`.
};

/// A flow's path as its device (for readings) or a gateway (for commands) sees it.
struct PathReport {
    Verdict verdict = Verdict::fits;
    /// The router's q-quantile bound on the delay through the mesh, if it has one.
    std::optional<Duration> bound;
    /// For commands, the one-sided Chebyshev bound of the same path, for comparison.
    std::optional<Duration> chebyshev_bound;
    std::uint8_t hops = 0;
    /// The preferred first hop.
    Address via{};
    /// For readings, the verdict by the bound at the flow's own q. A router carries them for as long as the laxer
    /// `verdict` fits, and the controller decides whether their own record makes up for this one.
    Verdict strict_verdict = Verdict::fits;
};

/// A sensor tells of a reading that follows the last by less than this share of `min_period`: more than timers jitter.
inline constexpr double untold_gap = 15.0 / 16;
/// It does so at least this often, while such readings come.
inline constexpr Duration short_gap_repeat = 250ms;

/// How far a device's boot counter has come, as its reports say.
struct BootReport {
    std::uint64_t count = 0;
    std::uint16_t life = 0;  ///< Random, for each start.
    /// A gateway adds this if an earlier life had come as far: the counter has gone back, and should be set to this.
    std::optional<std::uint64_t> safe_count;
};

/// What a sensor's report says of when it sent its readings. A lost reading has no time stamp, so only this can show
/// that it was sent after a promise had ended. Times are by the device's clock, rounded down to a millisecond.
struct SendingLog {
    /// Consecutive readings, each of which followed the one before it by `gap` or more.
    struct Run {
        std::uint16_t readings = 0;
        Duration gap{};

        bool operator==(const Run&) const = default;
    };
    /// The device's last start.
    struct Start {
        Serial serial = 0;  ///< Of the flow's first reading since then.
        Duration ago{};
        std::uint32_t spell = 0;  ///< The calm spell in which the life before ended, or 0.

        bool operator==(const Start&) const = default;
    };

    /// Newest first, back from the report's `next_serial`. A life's first reading follows none, and is in no run.
    std::vector<Run> runs;
    /// The age of the last reading. A flow that sends every second or faster leaves it out.
    std::optional<Duration> since_last;
    /// Left out if the device has had no earlier life.
    std::optional<Start> start;
    /// Names the flow's present *calm spell*, or is 0 during a burst. A spell lasts across restarts, until a reading
    /// follows the one before it by less than `untold_gap` of the device's own `period`, or that period changes.
    std::uint32_t spell = 0;
    Duration period{};  ///< Given with either spell.

    bool operator==(const SendingLog&) const = default;
};

/// So many messages in a row that are on time prove that a path meets q, whatever its bound says.
inline std::int64_t messages_for_a_proof(double q) { return std::llround(1 / (1 - q)); }

/// A sensor probes a path for no longer after it has moved there, and for no more than so many proofs.
inline constexpr Duration probing_time = 30s;
inline constexpr int probed_proofs = 3;

/// A message with no value, by which a slow sensor tries a new path. It travels as a reading does.
struct PathProbe {
    std::uint16_t number = 0;  ///< Counts the probes of its path from 0.
    /// The path that it took, as in a `PathReport`.
    std::uint8_t hops = 0;
    Address via{};
    Duration time_left{};  ///< Of the flow's deadline, as it reached the gateway.
};

/// Proof that a flow's device was alive, with no reading to hand over: a heartbeat, a report or a late reading.
/// A device sends a proof or a message on each open flow at least every 1.4 s, and at once when its verdict changes.
struct Proof {
    FlowId flow{};
    /// For readings, every serial below this had been offered by the application, sent or not.
    /// For commands, the valve accepts no serial below this.
    Serial next_serial = 0;
    /// The device was alive at or after this instant.
    Instant sent_after;
    /// The way up from the device. Only a report has it.
    std::optional<PathReport> path;
    /// The reading `next_serial` followed the one before it by no less than this, but by less than `min_period`.
    std::optional<Duration> short_gap;
    std::optional<SendingLog> sending;  ///< With every report of a sensor.
    /// A warning: this node, on the flow's path, has found its own hop bad. It says nothing of what the flow can bear,
    /// but a miss near that time was no chance. It comes with the flow's messages for as long as the hop is bad.
    std::optional<Address> weak_hop;
    std::optional<BootReport> boot;  ///< With every report.
    std::optional<Verdict> verdict;  ///< A heartbeat has this much of `path`.
    /// How long the valve waits for a command before it fails safe. With every report of a valve.
    std::optional<Duration> watchdog;
    /// Comes alone. Nothing keeps a probe from being played again, so it proves no life.
    std::optional<PathProbe> probe;
};

/// A hop that warns fails 85% of its tries, so a flow with time for only eight of them loses a quarter. A warning alone
/// marks such a flow.
inline constexpr Duration eight_tries = 32ms;

}  // namespace punctual
