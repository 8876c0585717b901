#pragma once

#include <map>
#include <optional>

#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/store_tracker.hpp"

namespace punctual {

/// Whether this gateway's checkpoints are whole: it has every one that it has ever confirmed, or a later one.
///
/// A store from the plant's founding is whole for as long as it keeps its id. Any other is whole once it has the
/// checkpoints of enough whole peers to meet every majority. If all have answered and too few were whole, some may be
/// gone for good, and that loss is kept on record.
///
/// When the list gets shorter, majorities of the longer list have to be met too. So each of the others vouches to
/// no controller until it has merged the checkpoints of enough disks for that, its own included.
///
/// A change of a running plant needs none of that. Each gateway merges under the joint quorum, and stays whole.
class Custodian {
public:
    struct Neighbours {
        BatchLog& log;
        const Ring& ring;
        const StoreTracker& stores;
        const DirectoryKeeper& directory;
    };

    Custodian(Address address, const Notes& notes, bool checkpoints_damaged, const Neighbours& neighbours);

    /// Call it after the ring's.
    void set_directory(const Directory& directory);
    void on_word(Address peer, const wire::PeerCustody& theirs);
    /// Follows the store's id, and the peers' answers.
    void review();
    /// Call it once the disk has the checkpoints that made it whole.
    void save();

    /// What controllers are told.
    [[nodiscard]] wire::Custody custody() const { return {is_whole() && !has_to_merge(), kept_.loss}; }
    /// What peers are told.
    [[nodiscard]] wire::PeerCustody word() const;
    /// A new machine with a founder's folder takes itself for a founder, until a peer knows better. So a founder says
    /// nothing to peers of its checkpoints before it has met a majority.
    [[nodiscard]] bool is_unproven_founder() const { return is_whole() && !kept_.refilled && !met_majority_; }
    [[nodiscard]] bool is_whole() const;
    /// Under a joint quorum: it has been sent every checkpoint that was, or ever will be, confirmed by earlier lists.
    [[nodiscard]] bool has_merged() const;

private:
    struct Kept {
        std::optional<wire::StoreId> refilled;  ///< The last id under which it has copied its peers' checkpoints.
        bool damaged = false;                   ///< It has lacked some, even if its id is from the founding.
        std::uint32_t merged = 0;               ///< How many of `departures_` its checkpoints make up for.
        wire::CheckpointLoss loss;
        static auto fields(auto& self) { return std::tie(self.refilled, self.damaged, self.merged, self.loss); }
    };

    [[nodiscard]] bool has_to_merge() const { return kept_.merged < departures_; }
    /// As in `wire::PeerCustody`.
    [[nodiscard]] std::uint64_t joint_lists() const;
    /// The peer's answer to the present request, if it is from the store that the table has at that address.
    [[nodiscard]] const wire::PeerCustody* answer_of(Address peer) const;
    /// It was added to the list or put back on it, and has had one store since, which is not whole yet but has lost no
    /// checkpoint.
    [[nodiscard]] bool is_newcomer(Address gateway, const wire::PeerCustody& its_word) const;
    void judge_answers();

    Address address_;
    Neighbours gateway_;
    Kept kept_;
    std::pair<wire::StoreId, bool> store_;  ///< Its id and `born_whole`, at the last review.
    std::uint64_t request_ = 1;             ///< Goes up whenever earlier answers may lack checkpoints that it needs.
    bool met_majority_ = false;
    std::uint32_t departures_ = 0;    ///< How often a gateway has left the list with none in its place.
    std::uint32_t replacements_ = 0;  ///< How often one has left with another in its place.
    std::uint32_t flows_ = 0;         ///< The listed flows have lower numbers.
    Address first_added_ = broadcast;
    std::map<Address, wire::PeerCustody> words_;
    wire::CheckpointLoss heard_loss_;
};

}  // namespace punctual
