#pragma once

#include <algorithm>

#include "punctual/wire/batch_rows.hpp"
#include "punctual/wire/control.hpp"
#include "punctual/wire/offer.hpp"
#include "punctual/wire/renewal.hpp"

// What gateways say to each other.
namespace punctual::wire {

struct Synced {
    BatchId id;
    static auto fields(auto& self) { return std::tie(self.id); }
};

struct Ping {
    Instant sent_at;
    static auto fields(auto& self) { return std::tie(self.sent_at); }
};

enum class DiskHealth : std::uint8_t { good, slow, failed };

struct HeardController {
    std::uint64_t instance = 0;
    bool claims = false;  ///< It has lately claimed a valve through this gateway.
    static auto fields(auto& self) { return std::tie(self.instance, self.claims); }
};

/// For how long a gateway has not heard a controller: see `SilentControllers`.
struct ControllerSilence {
    std::uint64_t controller = 0;  ///< As in its `Hello`.
    Duration silent_for{};
    bool has_failed = false;  ///< The gateway failed as that controller held valves, and may have lost commands of it.
    Duration heard_since_failure{};
    static auto fields(auto& self) {
        return std::tie(self.controller, self.silent_for, self.has_failed, self.heard_since_failure);
    }
};

/// The rows of the commands that it sent `before` that instant of its own clock are on two disks, or on the sender's.
struct WrittenTo {
    std::uint64_t controller = 0;  ///< As in its `Hello`.
    Instant before;
    static auto fields(auto& self) { return std::tie(self.controller, self.before); }
};

/// A command that the sender is about to pass to its mesh: see `CarriedCommands`.
struct CarriedCommand {
    std::uint64_t controller = 0;  ///< As in its `Hello`.
    Duration outcome_within{};
    HistoryRow row;
    std::optional<Instant> sent_by;  ///< On the controller's clock.
    static auto fields(auto& self) { return std::tie(self.controller, self.outcome_within, self.row, self.sent_by); }
};

/// The sender has receipts for these serials, without their payloads: see `ReceiptCompleter`.
struct CommandsWanted {
    FlowId flow{};
    Serial first = 0;
    Serial last = 0;
    static auto fields(auto& self) { return std::tie(self.flow, self.first, self.last); }
};

/// Answers `CommandsWanted`, if the sender has any of them.
struct KnownCommands {
    std::vector<HistoryRow> rows;
    static auto fields(auto& self) { return std::tie(self.rows); }
};

/// Names the sender's directory. Whichever end has the higher one sends it.
struct DirectoryStamp {
    std::uint64_t version = 0;
    /// Settles two different changes that were given one version.
    std::uint32_t checksum = 0;

    auto operator<=>(const DirectoryStamp&) const = default;
    static auto fields(auto& self) { return std::tie(self.version, self.checksum); }
};

/// The directory on the sender's disk. It opens each link, and is sent again when it has changed.
struct DirectorySaved {
    DirectoryStamp stamp;
    bool tentative = false;  ///< See `DirectoryKeeper::is_tentative`.
    static auto fields(auto& self) { return std::tie(self.stamp, self.tentative); }
};

struct Pong {
    Instant ping_sent_at;
    UtcTime utc;  ///< The sender's own time of day, uncorrected.
    DiskHealth disk = DiskHealth::good;
    std::vector<HeardController> controllers;
    bool crowded = false;    ///< Its disk is so full that it trims for room, or soon will.
    Duration running_for{};  ///< As in `Pulse`.
    bool lacks_radios = false;
    std::vector<TimeSpan> former_dates;  ///< What the time would be now, but for its own last few seconds' steps.
    bool unenrolled = false;
    std::vector<ControllerSilence> silences;
    std::vector<WrittenTo> written;
    Duration up_for{};  ///< Since the sender's own start.
    static auto fields(auto& self) {
        return std::tie(self.ping_sent_at, self.utc, self.disk, self.controllers, self.crowded, self.running_for,
                        self.lacks_radios, self.former_dates, self.unenrolled, self.silences, self.written,
                        self.up_for);
    }
};

/// Asks for one Page with the newest of these batches.
struct Want {
    Holdings batches;
    /// The last page's `reached`, to save the other end from searching newer segments again.
    std::optional<UtcTime> resume;
    static auto fields(auto& self) { return std::tie(self.batches, self.resume); }
};

struct Page {
    std::vector<Batch> batches;      ///< Empty if the sender has none of them any more.
    std::optional<UtcTime> reached;  ///< The date of the sender's segment.
    /// That segment's birth, and the present, by the clock that ages the sender's rows.
    std::optional<UtcTime> birth;
    std::optional<UtcTime> age_clock;
    Holdings lacks;                             ///< All that was wanted, if the sender has none of it.
    Duration gain{};                            ///< What that clock has gained, and the sender's rows don't age by.
    std::optional<std::uint64_t> stored_bytes;  ///< What the segment takes on the sender's disk.
    static auto fields(auto& self) {
        return std::tie(self.batches, self.reached, self.birth, self.age_clock, self.lacks, self.gain,
                        self.stored_bytes);
    }
};

/// Asks for one `ArchivePage` with the audit rows from that serial on: see `AuditExchange`.
struct ArchiveWanted {
    Serial from = 0;
    std::uint64_t digest = 0;  ///< Of the sender's own archive.
    static auto fields(auto& self) { return std::tie(self.from, self.digest); }
};

struct ArchivePage {
    Serial from = 0;
    std::vector<HistoryRow> rows;  ///< Empty if there are no more, or the archives are the same.
    static auto fields(auto& self) { return std::tie(self.from, self.rows); }
};

/// The sender's last receipts, actions and warnings of valves that have left the lists: see `RemovedValves`.
struct RemovedValveRows {
    std::vector<HistoryRow> rows;
    static auto fields(auto& self) { return std::tie(self.rows); }
};

/// Where flows' serials stand, for a gateway that has yet to hear them. The checkpoints have no state.
struct SerialBlocks {
    std::vector<Checkpoint> blocks;
    static auto fields(auto& self) { return std::tie(self.blocks); }
};

/// How far a node's boot counter has come. The life is random, and differs at each start.
struct BootCount {
    Address node{};
    std::uint64_t count = 0;
    std::uint64_t life = 0;
    static auto fields(auto& self) { return std::tie(self.node, self.count, self.life); }
};

/// If the sender's own is among them, the receiver answers with the one that it then has on record for the sender.
struct BootCounts {
    std::vector<BootCount> counts;
    static auto fields(auto& self) { return std::tie(self.counts); }
};

/// What a gateway runs from. A new folder or a copy becomes its own once peers have told it what it may have lacked.
enum class Folder : std::uint8_t { own, fresh, copied };

/// Every client that the sender knows to be revoked. It opens each link, and is sent again when it has changed.
struct Revoked {
    std::vector<std::string> names;
    Folder folder = Folder::own;

    bool operator==(const Revoked&) const = default;
    static auto fields(auto& self) { return std::tie(self.names, self.folder); }
};

/// Asks for a `PollAnswer`, which shows that all has arrived that the receiver had passed on by then.
struct Poll {
    Instant sent_at;
    static auto fields(auto& self) { return std::tie(self.sent_at); }
};

struct PollAnswer {
    Instant poll_sent_at;
    bool whole = false;  ///< The sender's disk lacks nothing that it has ever confirmed.
    /// Its folder is from a backup, and it has heard of revocations only from others like it.
    bool unsure = false;
    static auto fields(auto& self) { return std::tie(self.poll_sent_at, self.whole, self.unsure); }
};

/// How a gateway's checkpoints stand. It is sent when a link comes up, when it or the directory changes, and in answer
/// to a new request.
struct PeerCustody {
    StoreId store{};
    bool whole = false;        ///< It lacks none that it has confirmed, but for those of the `loss`.
    std::uint32_t merged = 0;  ///< How many departures that shortened the list its checkpoints make up for.
    CheckpointLoss loss;
    std::uint64_t asks = 0;     ///< Unless 0, the number of its request for the receiver's checkpoints.
    std::uint64_t answers = 0;  ///< Unless 0, all its checkpoints have just been sent for that request.
    bool damaged = false;       ///< This store has lacked some, though it has kept its id.
    /// Under a joint quorum, the version of those lists, once the sender has saved them and told its clients.
    std::uint64_t joint_lists = 0;

    bool operator==(const PeerCustody&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.store, self.whole, self.merged, self.loss, self.asks, self.answers, self.damaged,
                        self.joint_lists);
    }
};

/// From one gateway's mesh to another's. Only they know what it means.
struct MeshBytes {
    ByteView bytes;
    static auto fields(auto& self) { return std::tie(self.bytes); }
};

/// The streams that the sender's store had when it was taken over from 0.1.0. If there are any, it opens each link.
struct AdoptedStreams {
    std::vector<StreamId> streams;
    static auto fields(auto& self) { return std::tie(self.streams); }
};

/// The sender's folder has these keys, which switch to the next plant key. They are not in force there yet.
struct StoredSwitch {
    PlantKeys keys;
    static auto fields(auto& self) { return std::tie(self.keys); }
};

using ToPeer = std::variant<Batch, Synced, Ping, Pong, Offer, Want, Page, SerialBlocks, DirectoryStamp, DirectoryUpdate,
                            BootCounts, Revoked, Checkpoints, PeerCustody, MeshBytes, Poll, PollAnswer, DirectorySaved,
                            PlantKeys, AdoptedStreams, StoredSwitch, HighestTerms, CarriedCommand, CommandsWanted,
                            KnownCommands, ArchiveWanted, ArchivePage, RemovedValveRows>;

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::DiskHealth punctual::last_value<punctual::wire::DiskHealth> = wire::DiskHealth::failed;
template <>
inline constexpr punctual::wire::Folder punctual::last_value<punctual::wire::Folder> = wire::Folder::copied;
template <>
inline constexpr std::optional<punctual::wire::DiskHealth> punctual::unknown_value<punctual::wire::DiskHealth> =
    wire::DiskHealth::slow;
