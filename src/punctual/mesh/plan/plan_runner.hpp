#pragma once

#include <optional>

#include "punctual/core/crypto.hpp"
#include "punctual/mesh/frame/parcel.hpp"
#include "punctual/mesh/plan/plan.hpp"

namespace punctual::mesh {

/// A node's part of a plan, with what it takes to follow it.
struct Assignment {
    NodePlan plan;
    /// The start of a cycle. If that has passed, the plan starts at once.
    NetworkTime starts_at;
    /// Tags the plan's frames. Only listed devices are given a plan, so a new one shuts a revoked device out.
    Key hop_key{};
};

/// What a beacon's sender says of its own clock, under the hop key: see link/hop_guard.hpp.
using ClockStatement = Bytes<11>;

struct BrokenLink {
    Address neighbour{};
    Instant since;
    Instant silent_since = never;  ///< Since when every try has failed.
};
using BrokenLinks = Few<BrokenLink, 4>;

/// How many in a row have gone well at a node, up to now.
struct CleanRun {
    std::int64_t tries = 0;   ///< Its own, which were acknowledged.
    std::int64_t frames = 0;  ///< Its neighbours', which arrived undamaged.
};

struct WantedClock {
    Address neighbour{};
    bool is_unknown = false;  ///< If not, it is only old.
};

/// The data plane, as the rest of a node sees it: beacons, joining, and the delivery of plans.
class PlanRunner {
public:
    virtual ~PlanRunner() = default;

    /// Call it after each correction. Without the time, nothing is sent or received in slots, and the plan is kept.
    virtual void set_time(Instant now, const std::optional<ClockMapping>& time) = 0;
    /// The active plan runs until this one starts. It replaces any other that is pending.
    virtual void adopt(Instant now, Assignment assignment) = 0;
    /// The node holds plans that send to these neighbours, and may have to start one at short notice.
    virtual void expect(std::span<const Address> /*neighbours*/) {}
    /// So many nodes are in earshot for each channel of the band.
    virtual void set_crowd(double /*nodes*/) {}
    /// Those of them whose clocks it should take from their next beacons.
    [[nodiscard]] virtual std::vector<WantedClock> wanted_clocks(Instant /*now*/) const { return {}; }
    /// The parent and the routes' next hops of a plan that is about to replace another, if their clocks are unknown.
    [[nodiscard]] virtual std::vector<Address> missing_clocks(Instant /*now*/) const { return {}; }
    /// Since when each link up has been broken, or has said that it leads nowhere. Otherwise `never`.
    [[nodiscard]] virtual Instant wayless_since() const { return cut_off_since(); }
    /// As `BrokenLink::silent_since`, for the parent.
    [[nodiscard]] virtual Instant parentless_since() const { return never; }
    /// The device tries the link to its parent, unless it has just used that.
    virtual void doubt_parent(Instant /*now*/) {}
    /// Its other links lead nowhere. It counts as wayless, and tells its children so, until it has a parent again.
    virtual void mark_dead_end() {}
    /// While they are closed the node still sends in its slots, and so notices when a way up is back.
    virtual void close_windows(bool /*closed*/) {}
    /// Forgets both plans. Their network time has ended.
    virtual void abandon(Instant now) = 0;
    [[nodiscard]] virtual const NodePlan* active() const = 0;
    /// Since when every try on every planned link up has failed, or `never`.
    [[nodiscard]] virtual Instant cut_off_since() const = 0;
    /// Of the link to the parent and those that are a route's first way, the ones that fail every try or most of them,
    /// the longest first.
    [[nodiscard]] virtual BrokenLinks broken_links() const { return {}; }
    [[nodiscard]] virtual CleanRun clean_run() const { return {}; }

    /// The first instant from `from` on at which the radio can be taken for `length`, without touching an appointment
    /// or a frame that is waiting for its window. `never` if no cycle has such a gap. Own windows don't count.
    [[nodiscard]] virtual Instant next_gap(std::size_t radio, Instant from, Duration length) const = 0;
    /// Takes the parcel over its next hop, in a planned slot. False if no working link has room for it, and it must
    /// then contend. One that fails in its slots comes back, through `ParcelHandler::on_returned`.
    virtual bool carry(Instant now, const Parcel& parcel) = 0;

    /// For a beacon with these bytes before it, and its first bit at this time. Empty while the node has no hop key.
    [[nodiscard]] virtual ClockStatement state_clock(ByteView beacon, Instant first_bit) const = 0;
    /// True if it is right under a hop key, which shows that the beacon's sender is not revoked.
    virtual bool take_clock(const Reception& reception, ByteView beacon, ByteView statement) = 0;
};

/// What the data plane does with parcels: it only moves them one hop. These may call back into the `PlanRunner`.
class ParcelHandler {
public:
    virtual ~ParcelHandler() = default;
    /// As its sender had it. Copies are not removed.
    virtual void on_parcel(Instant now, const Parcel& parcel) = 0;
    virtual void on_returned(Instant now, const Parcel& parcel) = 0;
};

}  // namespace punctual::mesh
