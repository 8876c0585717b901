#pragma once

#include <algorithm>

#include "punctual/wire/control.hpp"
#include "punctual/wire/holdings.hpp"

// What gateways say to each other.
namespace punctual::wire {

/// From `from` to `to`, both included.
struct TimeSpan {
    UtcTime from;
    UtcTime to;

    [[nodiscard]] bool overlaps(const TimeSpan& other) const { return from <= other.to && other.from <= to; }
    [[nodiscard]] TimeSpan joined(const TimeSpan& other) const {
        return {std::min(from, other.from), std::max(to, other.to)};
    }
    bool operator==(const TimeSpan&) const = default;
    static auto fields(auto& self) { return std::tie(self.from, self.to); }
};

/// Rows that one gateway wrote at one time: the unit of copying and of repair. It never changes.
/// Sent by itself, it asks the receiver to sync it and answer with `Synced`.
struct Batch {
    BatchId id;
    TimeSpan times;
    ByteView rows;  ///< Points into the message or log entry that it came in.
    static auto fields(auto& self) { return std::tie(self.id, self.times, self.rows); }
};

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

/// Names the sender's directory. Whichever end has the higher one sends it.
struct DirectoryStamp {
    std::uint64_t version = 0;
    /// Settles two different changes that were given one version.
    std::uint32_t checksum = 0;

    auto operator<=>(const DirectoryStamp&) const = default;
    static auto fields(auto& self) { return std::tie(self.version, self.checksum); }
};

struct Pong {
    Instant ping_sent_at;
    UtcTime utc;  ///< The sender's own time of day, uncorrected.
    DiskHealth disk = DiskHealth::good;
    std::vector<HeardController> controllers;
    DirectoryStamp saved;  ///< Of the directory on its disk.
    static auto fields(auto& self) {
        return std::tie(self.ping_sent_at, self.utc, self.disk, self.controllers, self.saved);
    }
};

/// Two gateways lacked this span of the past at once, before either had been repaired. If both are the same, its
/// copies were damaged, and another's disk was lost. If the second is `broadcast`, no disk knows of a life of the
/// first.
struct PossibleLoss {
    TimeSpan span;
    Address first{};
    Address second{};

    bool operator==(const PossibleLoss&) const = default;
    static auto fields(auto& self) { return std::tie(self.span, self.first, self.second); }
};

/// A possible loss of damaged batches. It is withdrawn once none of them is unseen.
struct DamageLoss {
    std::uint64_t life = 0;  ///< Of the gateway that put it on record. With the number, this names it.
    std::uint64_t number = 0;
    PossibleLoss loss;
    Holdings unseen;  ///< Those that have not been on two disks since.

    bool operator==(const DamageLoss&) const = default;
    static auto fields(auto& self) { return std::tie(self.life, self.number, self.loss, self.unseen); }
};

/// What a disk has found damaged, and has not fetched again.
struct Damage {
    Holdings batches;
    TimeSpan times;
    static auto fields(auto& self) { return std::tie(self.batches, self.times); }
};

/// What a disk may lack because it was trimmed. Each time is that of the latest such row.
struct Trimmed {
    std::optional<UtcTime> for_good;
    /// Of `batches`, which went early. It is forgotten when they are all back.
    std::optional<UtcTime> for_now;
    Holdings batches;
    /// Of rows that gateways dated in what is now the future.
    std::optional<UtcTime> ahead;
    /// The same for a controller's rows.
    std::optional<UtcTime> misdated;

    [[nodiscard]] std::optional<UtcTime> horizon() const { return std::max(for_good, for_now); }
    bool operator==(const Trimmed&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.for_good, self.for_now, self.batches, self.ahead, self.misdated);
    }
};

/// The most that the plant's time of day has been seen to step, and a controller's to be ahead of it.
struct Misdated {
    Duration step{};
    Duration ahead{};

    bool operator==(const Misdated&) const = default;
    static auto fields(auto& self) { return std::tie(self.step, self.ahead); }
};

/// The gateways that the sender knows to have left the plant.
struct Departed {
    std::vector<Departure> open;     ///< Their copies may not all have been made again.
    std::vector<Departure> settled;  ///< They have, or a loss is on record.
    bool level = false;              ///< It has had all that every other gateway has offered since the open ones.
    static auto fields(auto& self) { return std::tie(self.open, self.settled, self.level); }
};

/// What the sender holds that the receiver should hold too, and what it knows that it lacks.
struct Offer {
    Holdings batches;
    /// The span that the sender's disk may lack, until it has caught up with the receiver after its start.
    std::optional<TimeSpan> doubt;
    std::vector<PossibleLoss> losses;
    Damage damage;
    Trimmed trimmed;
    /// The sender's last lives that its disk accounts for, ending with this one.
    std::vector<std::uint64_t> lives;
    /// The receiver's, ending with the last that the sender has known it in.
    std::vector<std::uint64_t> receivers_lives;
    /// Whether the sender's disk is whole, may be an old one that only looks whole, or is being caught up.
    enum class Trust : std::uint8_t { whole, unconfirmed, in_doubt } trust = Trust::whole;
    Misdated misdated;
    /// The earliest time of what others may still have to fetch from the sender, if the receiver is not offered all.
    std::optional<UtcTime> handing_out;
    Departed departed;
    std::vector<DamageLoss> damage_losses;
    /// The receiver has left the plant since the last of `receivers_lives`, and its copies have been made again.
    bool receiver_had_left = false;

    [[nodiscard]] bool well_formed() const {
        return batches.well_formed() && damage.batches.well_formed() && trimmed.batches.well_formed() &&
               std::ranges::all_of(damage_losses, &Holdings::well_formed, &DamageLoss::unseen);
    }
    static auto fields(auto& self) {
        return std::tie(self.batches, self.doubt, self.losses, self.damage, self.trimmed, self.lives,
                        self.receivers_lives, self.trust, self.misdated, self.handing_out, self.departed,
                        self.damage_losses, self.receiver_had_left);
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
    std::vector<Batch> batches;  ///< Empty if the sender has none of them any more.
    std::optional<UtcTime> reached;
    static auto fields(auto& self) { return std::tie(self.batches, self.reached); }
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

/// Takes the place of `Custody` while the sender can't tell whether the plant has run before it.
struct FirstStart {
    bool added = false;  ///< It was not on the plant's first list.
    static auto fields(auto& self) { return std::tie(self.added); }
};

/// Takes the place of `Custody` from a disk that is whole, but may lack what was confirmed with a gateway that has
/// left.
struct FormerCustody {
    CheckpointLoss loss;
    static auto fields(auto& self) { return std::tie(self.loss); }
};

/// From one gateway's mesh to another's. Only they know what it means.
struct MeshBytes {
    ByteView bytes;
    static auto fields(auto& self) { return std::tie(self.bytes); }
};

using ToPeer = std::variant<Batch, Synced, Ping, Pong, Offer, Want, Page, SerialBlocks, DirectoryStamp, DirectoryUpdate,
                            BootCounts, Revoked, Checkpoints, Custody, FirstStart, FormerCustody, MeshBytes>;

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::DiskHealth punctual::last_value<punctual::wire::DiskHealth> = wire::DiskHealth::failed;
template <>
inline constexpr punctual::wire::Offer::Trust punctual::last_value<punctual::wire::Offer::Trust> =
    wire::Offer::Trust::in_doubt;
template <>
inline constexpr punctual::wire::Folder punctual::last_value<punctual::wire::Folder> = wire::Folder::copied;
