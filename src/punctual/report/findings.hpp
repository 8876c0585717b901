#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/core/flow.hpp"
#include "punctual/report/breaches.hpp"
#include "punctual/report/delays.hpp"
#include "punctual/report/flow_rows.hpp"

// What a run's rows show. Counts cover the scored seconds, by the time of sending, unless they say otherwise.
namespace punctual::report {

struct Counts {
    std::uint64_t sent = 0;
    std::uint64_t promised = 0;
    std::uint64_t on_time = 0;
    std::uint64_t kept = 0;           ///< Promised and on time.
    std::uint64_t late_receipts = 0;  ///< Promised commands that reached the valve in time, and missed all the same.

    Counts& operator+=(const Counts& other);
    [[nodiscard]] std::uint64_t lost() const { return promised - kept - late_receipts; }
};

using DropCounts = std::array<std::uint64_t, number(DropReason::count)>;

struct FlowDrops {
    DropCounts whole_run{};
    DropCounts scored{};  ///< Only those that were reported as they happened.
};

/// Stated bounds beside what happened, over a flow's promised messages that had one.
struct BoundCheck {
    std::uint64_t messages = 0;
    std::uint64_t covered = 0;
    std::optional<Duration> bound;            ///< The median of those stated.
    std::optional<Duration> chebyshev_bound;  ///< Likewise.
    /// The measured q-quantile, with lost messages as endless delays. Absent if endless, or if there are too few
    /// messages to tell: fewer than 1 / (1 - q).
    std::optional<Duration> quantile;
};

struct FlowFindings {
    Counts counts;
    bool alarmed = false;
    bool held = false;
    bool never_admitted = false;      ///< Though it sent messages.
    Change last;                      ///< The state at the end of the scored seconds.
    std::optional<Change> mark;       ///< The degraded or refused mark that cost it the most messages.
    std::uint64_t marks = 0;          ///< Times that it lost its admission.
    std::uint64_t triple_misses = 0;  ///< Runs of three or more promised misses, over the whole run.
    std::uint8_t hops = 0;            ///< The median; 0 if not known.
    std::optional<Address> via;       ///< The commonest first hop.
    std::optional<PathRow> path;      ///< The last that was stated in the scored seconds.
    BoundCheck bounds;
    std::optional<Quantiles> delays;  ///< Of those handed over in time.
    FlowDrops drops;
};

/// Some flows together.
struct Group {
    std::uint64_t flows = 0;
    std::uint64_t held = 0;
    std::uint64_t triple_misses = 0;
    Counts counts;
    DelayHistogram delays;
};

/// Flows that are alike, which must have q on time between them.
struct FlowClass {
    std::uint8_t priority = 0;
    Duration deadline{};
    double q = 0;
    Duration period{};
    bool alarmed = false;

    auto operator<=>(const FlowClass&) const = default;
};

/// Time not admitted, for one state and cause.
struct MarkTally {
    std::uint64_t marks = 0;     ///< Those that began in the scored seconds.
    std::uint64_t flows = 0;     ///< Those that had such a mark at any time in them.
    std::uint64_t messages = 0;  ///< Sent under such a mark.
    std::string example;
};

/// One step of the timeline.
struct Moment {
    Counts counts;
    Counts commands;
    std::uint64_t delays = 0;
    Duration total_delay{};
    Duration longest_delay{};
    /// How the number of flows in each state changed.
    std::array<std::int32_t, number(State::unknown) + 1> state_changes{};
};

struct Findings {
    Breaches breaches;
    std::vector<FlowFindings> flows;  ///< In the directory's order.
    Group all;
    std::map<std::uint8_t, Group> by_priority;
    std::map<FlowClass, Group> by_class;
    std::map<std::pair<Direction, std::uint8_t>, Group> by_hops;
    std::map<std::pair<std::string, std::string>, MarkTally> marks;  ///< By state and cause.
    std::vector<Moment> timeline;
    Duration moment_length{};  ///< 100 ms for each hour, or part of one, that the run lasts.
    std::uint64_t loops = 0;
    std::uint64_t loops_held = 0;

    // Over the whole run.
    std::uint64_t receipts = 0;
    std::uint64_t prompt_receipts = 0;
    std::uint64_t chatter = 0;
    std::uint64_t longest_miss_run = 0;
    std::uint64_t promised_commands = 0;
};

}  // namespace punctual::report
