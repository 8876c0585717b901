#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "punctual/wire/core_fields.hpp"
#include "punctual/wire/holdings.hpp"
#include "punctual/wire/last_arrivals.hpp"
#include "punctual/wire/links.hpp"
#include "punctual/wire/number_set.hpp"
#include "punctual/wire/ownership.hpp"
#include "punctual/wire/peer_clock.hpp"
#include "punctual/wire/stores.hpp"

// What controllers and gateways say to each other, over one link for each pair.
// But for those in clock beats, every instant is on the receiver's clock: the sender converts it with `PeerClock`.
namespace punctual::wire {

/// A controller's first message on a link. The gateway answers with its directory, then with an offer of all
/// the checkpoints that it keeps and its `Custody`, and starts to send evidence.
struct Hello {
    std::uint64_t controller = 0;  ///< Random, and new at each start.
    std::string name;
    bool observer = false;         ///< It sends no commands, claims, checkpoints or notes.
    std::vector<StoreMark> marks;  ///< The last that each gateway's pulses have named, on any link.
    StoresSeen seen;               ///< Its marks are those of this client's earlier runs that have yet to be checked.
    static auto fields(auto& self) {
        return std::tie(self.controller, self.name, self.observer, self.marks, self.seen);
    }
};

/// How a gateway's own disk is doing.
struct DiskReport {
    Duration sync{};        ///< What a sync has lately taken.
    std::string error;      ///< Why the last write failed, if it did.
    Duration wait{};        ///< What its readings have lately taken to get onto two disks, its own or others'.
    Duration least_sync{};  ///< The shorter of its last two syncs, which one stall does not raise.
    static auto fields(auto& self) { return std::tie(self.sync, self.error, self.wait, self.least_sync); }
};

/// The time of day by which a gateway dates rows has leapt, forward or back.
struct DateStep {
    UtcTime from;
    Duration by{};
    static auto fields(auto& self) { return std::tie(self.from, self.by); }
};

/// A gateway's clock beat. A controller's is a plain ClockBeat.
struct Pulse {
    ClockBeat beat;
    /// It can get a reading onto two disks. False within 600 ms of that ending.
    bool ready = false;
    std::string trouble;  ///< Why it is not ready.
    DiskReport disk;
    /// The last few controllers whose links closed while they were talking and saving, by the number in their `Hello`.
    std::vector<std::uint64_t> stopped;
    std::uint32_t load = 0;         ///< The readings and receipts that it has lately heard each second.
    std::optional<StoreMark> mark;  ///< Of its store, once it has checked the one in the `Hello`.
    Duration running_for{};         ///< Since the plant last had no gateway or sensor running, as far as is known.
    /// The time of day by which it dates rows, once it has a peer's clock to compare. Most clocks are within the error.
    std::optional<UtcTime> date;
    Duration date_error{};
    /// Of the peers that take its copies. The controller may not be served by those, and yet be given their rows.
    std::vector<StoreMark> peers_marks;
    std::string renewal_warning;       ///< As in `FolderSecrets`.
    std::vector<DateStep> date_steps;  ///< The last few since it started, oldest first.
    Duration largest_step{};           ///< The largest that any gateway is known to have seen.
    /// It is stopping in order, and may be back in a moment. It adds no controller to `stopped` any more.
    bool parting = false;
    bool wants_statuses = false;  ///< One of its clients has lately sent `StatusesWanted`.
    /// The highest serial of a change of a flow's or a gateway's state that it has been sent to store. Those serials
    /// are dates, and order the rows, so later ones must go on from here if the clocks are set back.
    Serial last_change = 0;
    static auto fields(auto& self) {
        return std::tie(self.beat, self.ready, self.trouble, self.disk, self.stopped, self.load, self.mark,
                        self.running_for, self.date, self.date_error, self.peers_marks, self.renewal_warning,
                        self.date_steps, self.largest_step, self.parting, self.wants_statuses, self.last_change);
    }
};

struct RouteDown {
    FlowId flow{};
    std::optional<PathReport> path;
    Duration cost{};
    static auto fields(auto& self) { return std::tie(self.flow, self.path, self.cost); }
};

/// What the mesh told a gateway. Arrivals are on two disks; the rest is passed on as it comes.
struct Evidence {
    std::vector<Arrival> arrivals;
    std::vector<Proof> proofs;
    std::vector<RouteDown> routes;
    static auto fields(auto& self) { return std::tie(self.arrivals, self.proofs, self.routes); }
};

/// The highest serial that each valve has shown to a gateway, as in `Proof`. It answers a controller's `Hello`.
struct Fences {
    struct Fence {
        FlowId flow{};
        Serial next_serial = 0;
        static auto fields(auto& self) { return std::tie(self.flow, self.next_serial); }
    };
    /// From the valve's last report to this gateway.
    struct Watchdog {
        FlowId flow{};
        Duration time{};
        Duration age{};
        static auto fields(auto& self) { return std::tie(self.flow, self.time, self.age); }
    };
    std::vector<Fence> fences;  ///< None for an observer.
    std::vector<Watchdog> watchdogs;
    static auto fields(auto& self) { return std::tie(self.fences, self.watchdogs); }
};

struct Command {
    FlowId flow{};
    Serial serial = 0;
    Payload payload;
    Instant expires;
    Handling handling;
    std::string caller;  ///< For whom a bridge sends it. Empty for a client's own.
    static auto fields(auto& self) {
        return std::tie(self.flow, self.serial, self.payload, self.expires, self.handling.promised,
                        self.handling.in_doubt, self.handling.urgent, self.handling.answers, self.payload.label,
                        self.handling.cut_off, self.caller);
    }
};

/// How history names the issuer of a command, as in "modbus for 10.0.0.7".
inline std::string issuer_name(const std::string& client, const std::string& caller) {
    return caller.empty() ? client : client + " for " + caller;
}

/// How flows stand: all of them when a link comes up, and then those that change.
struct Grants {
    std::vector<Grant> grants;
    static auto fields(auto& self) { return std::tie(self.grants); }
};

/// How a valve stands with the controller that holds it. The fields from `state` to `q` are for observers to show.
struct Claim {
    FlowId flow{};
    Serial next_serial = 0;
    std::uint8_t state = 0;
    std::uint8_t cause = 0;
    std::uint16_t budget_left = 0;
    std::optional<Duration> bound;
    Duration deadline{};  ///< The <D, q> in force.
    double q = 0;
    bool stranded = false;  ///< It has no way to the valve, so a controller that has one may take over.
    double commands_per_second = 0;
    static auto fields(auto& self) {
        return std::tie(self.flow, self.next_serial, self.state, self.cause, self.budget_left, self.bound,
                        self.deadline, self.q, self.stranded, self.commands_per_second);
    }
};

/// A change of status that a controller is putting into the history.
struct WrittenStatus {
    FlowId flow{};
    Serial serial = 0;
    std::uint8_t state = 0;
    static auto fields(auto& self) { return std::tie(self.flow, self.serial, self.state); }
};

/// The last state of each gateway that a disk has a row of. It answers a controller's `Hello`.
struct GatewayStates {
    std::vector<WrittenStatus> rows;  ///< With a gateway's address for their flow.

    /// Returns false if it has that gateway's state of a later time.
    bool add(const WrittenStatus& row) {
        const auto known = std::ranges::find(rows, row.flow, &WrittenStatus::flow);
        if (known != rows.end() && known->serial >= row.serial) return false;
        (known != rows.end() ? *known : rows.emplace_back()) = row;
        return true;
    }
    static auto fields(auto& self) { return std::tie(self.rows); }
};

/// Sent ten times a second. A gateway passes it to its other controllers and keeps nothing.
struct Claims {
    std::string controller;
    std::vector<Claim> claims;
    std::uint64_t instance = 0;  ///< As in its `Hello`.
    std::uint64_t number = 0;    ///< Counts its messages from 1.
    Instant sent_after;
    bool keeper = false;  ///< It writes the history of status.
    std::vector<WrittenStatus> written;
    std::optional<NumberSet> open;  ///< The flows whose status a keeper writes. Nothing stands for all.
    static auto fields(auto& self) {
        return std::tie(self.controller, self.claims, self.instance, self.number, self.sent_after, self.keeper,
                        self.written, self.open);
    }
};

/// A flow's state as its keeper last announced it.
struct StatedStatus {
    FlowId flow{};
    Serial serial = 0;  ///< Grows with each change.
    std::uint8_t state = 0;
    std::uint8_t cause = 0;
    std::optional<Address> blame;
    std::string reason;
    std::uint16_t budget_left = 0;  ///< These three are as they stand at the sending.
    bool in_charge = false;
    std::string change_waiting;  ///< Why a sensor's flow does not have the <D, q> of the lists.
    static auto fields(auto& self) {
        return std::tie(self.flow, self.serial, self.state, self.cause, self.blame, self.reason, self.budget_left,
                        self.in_charge, self.change_waiting);
    }
};

/// From a controller that writes the history, ten times a second. A gateway passes it to its observers.
struct Statuses {
    std::uint64_t keeper = 0;  ///< As in its `Hello`.
    std::vector<StatedStatus> flows;
    Instant sent_after;
    static auto fields(auto& self) { return std::tie(self.keeper, self.flows, self.sent_after); }
};

/// From an observer, at each beat while it hears too few gateways to be sure of one of the two that get `Statuses`.
struct StatusesWanted {
    static auto fields(auto& /*self*/) { return std::tie(); }
};

/// A flow's miss budget, for whoever is in charge of it next.
struct Checkpoint {
    FlowId flow{};
    Serial next_serial = 0;
    std::vector<std::uint8_t> state;  ///< Opaque to gateways; at most `max_checkpoint_bytes`.
    std::uint64_t revision = 0;       ///< Orders a valve's, whose serial stands still while it is sent no command.

    [[nodiscard]] bool precedes(const Checkpoint& other) const {
        return std::tie(next_serial, revision) < std::tie(other.next_serial, other.revision);
    }
    static auto fields(auto& self) { return std::tie(self.flow, self.next_serial, self.state, self.revision); }
};
inline constexpr std::size_t max_checkpoint_bytes = 12288;

/// A gateway offers these to its other clients, and keeps on disk each flow's with the highest serial and
/// revision (of equals, the last to come).
struct Checkpoints {
    std::vector<Checkpoint> checkpoints;
    static auto fields(auto& self) { return std::tie(self.checkpoints); }
};

/// Names a list of `Checkpoints` by its contents.
using CheckpointDigest = std::uint64_t;

/// Lists that the gateway has for this client. Its later messages assume that the client has them.
struct CheckpointsOffered {
    std::vector<CheckpointDigest> digests;
    bool all = false;  ///< These are all that it keeps, and its earlier offers are void.
    static auto fields(auto& self) { return std::tie(self.digests, self.all); }
};

/// Answered by those lists, or by an offer of all if one is no longer at hand.
struct CheckpointsWanted {
    std::vector<CheckpointDigest> digests;
    static auto fields(auto& self) { return std::tie(self.digests); }
};

/// Follows a controller's `Checkpoints`. The gateway sends it back, unless its disk has failed or hangs.
struct CheckpointsKept {
    std::uint64_t batch = 0;
    static auto fields(auto& self) { return std::tie(self.batch); }
};

/// The controller has checkpoints that it may not send. That holds until its next `CheckpointsKept`.
struct CheckpointsWithheld {
    static auto fields(auto& /*self*/) { return std::tie(); }
};

/// The last time that so many disks were lost together that checkpoints may have gone with them.
struct CheckpointLoss {
    std::uint32_t count = 0;  ///< Of such times.
    std::uint32_t flows = 0;  ///< The flows that were listed then have lower numbers.

    auto operator<=>(const CheckpointLoss&) const = default;
    static auto fields(auto& self) { return std::tie(self.count, self.flows); }
};

/// Follows all the checkpoints that a gateway keeps, and is sent again when it changes.
struct Custody {
    bool whole = true;  ///< It lacks none that it has ever confirmed, but for those of the `loss`.
    CheckpointLoss loss;

    bool operator==(const Custody&) const = default;
    static auto fields(auto& self) { return std::tie(self.whole, self.loss); }
};

/// A `gateway` row is a change in a gateway's state, and has the gateway's address for its flow.
/// No application is given the next two kinds. A `dropped` row says that a controller gave up rows of the kind `code`
/// from its span of time. A `carried` row is a gateway's word for a command whose issuer may have left no row.
/// A `fail_safe` row is a valve's own report of such an action: see fail_safe_rows.hpp.
/// An `audit` row is an entry of the audit trail: see audit_rows.hpp.
/// A `valve_start` row says that a valve had obeyed no command between its last start and `at`. It is for `FailSafes`.
/// A gateway stores and serves the rows of a later release's kinds like any others.
enum class RowKind : std::uint8_t {
    arrival,
    status,
    command,
    gateway,
    dropped,
    carried,
    fail_safe,
    audit,
    valve_start
};

/// One line of a flow's history. Flow, kind and serial name it, and it never changes.
struct HistoryRow {
    FlowId flow{};
    RowKind kind = RowKind::arrival;
    /// An arrival's or command's own. For a change of status, a number that grows with each one.
    Serial serial = 0;
    /// When it was sampled, issued or changed: between this and `uncertainty` later. A change of status has an
    /// uncertainty only if gateways wrote it, for a controller that fell silent.
    UtcTime at;
    Duration uncertainty{};
    Payload payload;
    std::uint8_t code = 0;  ///< A `FlowState`, a `CommandOutcome` or a `GatewayState`.
    std::string text;       ///< A status's reason, or a command's issuer.

    bool operator==(const HistoryRow&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.flow, self.kind, self.serial, self.at, self.uncertainty, self.payload, self.code,
                        self.text, self.payload.label);
    }
};

/// Valves' fail-safe actions, which are on two disks.
struct FailSafes {
    std::vector<HistoryRow> rows;
    /// The rows are valves' last receipts, starts and few actions, which the client may have missed. They answer a
    /// `Hello`, and come again after new lists, and after a time in which the client was sent no evidence.
    bool recalled = false;
    std::vector<Duration> ages;  ///< Of the recalled rows, in their order. Gateways of 0.4.0 give none.
    static auto fields(auto& self) { return std::tie(self.rows, self.recalled, self.ages); }
};

/// Changes of status and outcomes of commands, to be kept like readings. Sent to one gateway, and again to
/// another until it is answered.
struct Notes {
    std::uint64_t batch = 0;
    std::vector<HistoryRow> rows;
    static auto fields(auto& self) { return std::tie(self.batch, self.rows); }
};

/// A controller says at each beat that it has written the rows of the commands that it sent `before` that instant of
/// its own clock. They are on two disks, but for those in the `unanswered` batches.
struct CommandsWritten {
    struct Unanswered {
        std::uint64_t batch = 0;
        Instant commands_from;
        static auto fields(auto& self) { return std::tie(self.batch, self.commands_from); }
    };

    Instant before;
    std::vector<Unanswered> unanswered;
    static auto fields(auto& self) { return std::tie(self.before, self.unanswered); }
};

/// The batch is on two disks.
struct NotesKept {
    std::uint64_t batch = 0;
    static auto fields(auto& self) { return std::tie(self.batch); }
};

/// Asks for this gateway's rows with `from` <= at < `to` and serial >= `from_serial`, lowest serials first.
struct HistoryRequest {
    std::uint64_t request = 0;
    FlowId flow{};
    RowKind kind = RowKind::arrival;
    UtcTime from;
    UtcTime to;
    Serial from_serial = 0;
    std::uint32_t limit = 0;
    /// For commands: also give the `carried` rows and the receipts, and all three from just outside the span too.
    bool with_carried = false;
    /// Also give the flow's rows of this kind from the whole span, as the reply's `changes`.
    std::optional<RowKind> with_changes;
    static auto fields(auto& self) {
        return std::tie(self.request, self.flow, self.kind, self.from, self.to, self.from_serial, self.limit,
                        self.with_carried, self.with_changes);
    }
};

struct HistoryReply {
    std::uint64_t request = 0;
    std::vector<HistoryRow> rows;
    bool more = false;  ///< Rows with higher serials were left out.
    /// Why this disk may lack rows that it once held (it is catching up, say). Empty if it lacks none.
    std::string gap;
    /// Why all disks together may lack rows (past retention, or both copies lost). Empty if they lack none.
    std::string loss;
    /// The gateways whose own replies are needed, and must have no gap.
    std::vector<SoleHolder> sole_holders;
    /// Changes of status come without their reasons, and from a little earlier too. If fail-safe actions are asked for,
    /// in either way, a `dropped` row here says that the valve has forgotten some.
    std::vector<HistoryRow> changes;
    bool too_many_changes = false;  ///< There are then none.
    static auto fields(auto& self) {
        return std::tie(self.request, self.rows, self.more, self.gap, self.loss, self.sole_holders, self.changes,
                        self.too_many_changes);
    }
};

/// Sent ten times a second until a request is answered, since the first page of a long span reads all of it.
struct StillSearching {
    std::uint64_t request = 0;
    static auto fields(auto& self) { return std::tie(self.request); }
};

/// Asks for the next segment of a gateway's log that has rows in `span`, the earliest first. Each is answered once.
/// The first request with a new `scan` lists the segments, and so does one that `follows` once they have all been sent.
struct ScanRequest {
    std::uint64_t scan = 0;
    bool follows = false;
    NumberSet flows;
    NumberSet kinds;  ///< Of `RowKind`.
    TimeSpan span;
    /// The reply's `standing` is for rows of this kind and time.
    RowKind kind = RowKind::arrival;
    TimeSpan awaited;
    Holdings known;          ///< Batches that the client has.
    Holdings known_earlier;  ///< Batches that it needs only if they have rows from `again_from` on.
    UtcTime again_from;
    static auto fields(auto& self) {
        return std::tie(self.scan, self.follows, self.flows, self.kinds, self.span, self.kind, self.awaited, self.known,
                        self.known_earlier, self.again_from);
    }
};

struct ScanReply {
    std::uint64_t scan = 0;
    Buffer batches;                  ///< Each an encoded `Batch`, with just the rows that were asked for.
    Holdings covered;                ///< Those, and the ones that had no such row.
    std::optional<UtcTime> reached;  ///< The listed segments that are left, if any are, have no earlier row.
    UtcTime listed_at;
    HistoryReply standing;  ///< Without rows.
    static auto fields(auto& self) {
        return std::tie(self.scan, self.batches, self.covered, self.reached, self.listed_at, self.standing);
    }
};

/// From a gateway, the directory in force. To a gateway, a change, which counts if its version is higher.
struct DirectoryUpdate {
    Directory directory;
    std::uint64_t made_from = 0;  ///< A client's change counts only while this version is in force.
    static auto fields(auto& self) { return std::tie(self.directory, self.made_from); }
};

/// For the audit trail: the client has itself refused its user or a caller something, and so never asked for it.
struct OwnRefusal {
    std::uint64_t number = 0;  ///< The same at every gateway, and new for each refusal.
    std::string detail;
    static auto fields(auto& self) { return std::tie(self.number, self.detail); }
};

using ToGateway = std::variant<Hello, ClockBeat, Command, Claims, Checkpoints, Notes, HistoryRequest, DirectoryUpdate,
                               Grants, Statuses, CheckpointsKept, CheckpointsWithheld, CheckpointsWanted, LinksWanted,
                               LastArrivalsWanted, StatusesWanted, Interests, OwnRefusal, ScanRequest, CommandsWritten>;
using ToController = std::variant<Pulse, Evidence, Claims, Checkpoints, NotesKept, HistoryReply, DirectoryUpdate,
                                  StillSearching, Statuses, CheckpointsKept, Custody, CheckpointsOffered, Owners,
                                  LastReceipts, LinkPage, Fences, LastArrivals, GatewayStates, FailSafes, ScanReply>;

}  // namespace punctual::wire

template <>
inline constexpr bool punctual::is_only_read<punctual::wire::ToController> = true;
template <>
inline constexpr bool punctual::is_stored<punctual::wire::Checkpoint> = true;
template <>
inline constexpr bool punctual::is_stored<punctual::wire::HistoryRow> = true;
