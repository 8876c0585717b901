#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/gateway/comeback.hpp"
#include "punctual/gateway/enrolment.hpp"
#include "punctual/gateway/gone_dates.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/second_copies.hpp"
#include "punctual/gateway/store_marks.hpp"
#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// Keeps this gateway's table of stores, and knows which of them is its own.
///
/// A store takes a new id, and its old one is gone, when it is found to be a copy, damaged or behind a witness. An
/// earlier store at this address is gone too, and so is one that the lists lack.
///
/// A restart makes nothing gone. But a peer may yet show that the disk has gone back, so until the store has all that
/// every peer offers, it does not answer for the time since its newest row.
class StoreTracker {
public:
    struct Neighbours {
        BatchLog& log;
        Ring& ring;
        const PlantClock& clock;
    };

    StoreTracker(Instant now, const GatewayConfig& config, const Directory& directory, const Notes& notes,
                 const Neighbours& neighbours);

    /// For the blank store of a gateway that has never run. They are written before its boot counter is raised, or a
    /// start that fails would look like a lost disk.
    [[nodiscard]] static Notes first_notes(bool plant_has_run);
    /// Whether a disk with these notes has yet to catch up.
    [[nodiscard]] static bool is_catching_up(const Notes& notes);

    /// `was_level` is whether this disk had all that the gateways which stay had offered under the last lists.
    void set_directory(const Directory& directory, bool was_level = false);
    void tick(Instant now);
    /// Its last life has itself started this one, so the disk can't have gone back. Call it before any offer.
    void take_over();
    void close() { marks_.close(); }

    /// It changes, at the start or later, whenever the store may lack something that it has confirmed.
    [[nodiscard]] StoreId id() const { return kept_.id; }
    /// This id is from the plant's founding, or an earlier release's store was adopted under it. It turns false
    /// if an earlier store is found at this address.
    [[nodiscard]] bool born_whole() const { return kept_.born_whole; }
    [[nodiscard]] const StoreTable& table() const { return kept_.table; }
    /// For a witness. A drill gives out neither this nor its peers' marks.
    [[nodiscard]] std::optional<wire::StoreMark> mark() const;
    /// The last that it has seen of each peer that works.
    [[nodiscard]] std::vector<wire::StoreMark> peers_marks(Instant now) const;
    /// A controller hands back the last mark that it has seen at each address, and the furthest that peers have named.
    /// Those of its `earlier` runs may be of any age.
    void on_marks(Instant now, const std::vector<wire::StoreMark>& marks, const wire::StoresSeen& earlier);

    /// Fills in all of an offer but its batches.
    void describe(Address peer, wire::Offer& offer) const;
    void on_offer(Instant now, Address from, const wire::Offer& offer);
    /// This disk has all of an offer that the peer has made since this start.
    void on_level_with(Address peer) { level_with_.insert(peer); }
    /// Whether peers should get an offer now, and not at the usual time.
    bool take_news() { return std::exchange(has_news_, false); }

    [[nodiscard]] bool awaits(Address peer) const {
        const Ring::Member* member = ring_.find(peer);
        return kept_.catching_up && !level_with_.contains(peer) && (member == nullptr || !member->is_new);
    }
    /// It lacks nothing but what is lost, and every row that is left has two copies again.
    [[nodiscard]] bool caught_up() const;
    /// Those of the table, and one more while rows that are damaged here are damaged on a peer's disk too.
    [[nodiscard]] std::size_t possible_losses() const;
    /// What keeps this disk from being whole, but for its retention; empty if nothing.
    [[nodiscard]] std::string trouble() const;
    /// Which store's copies have not all been made again; empty if none.
    [[nodiscard]] std::string repair_trouble() const;
    /// Adds what it knows against this reply's being whole.
    void qualify(const wire::TimeSpan& asked, wire::RowKind kind, wire::HistoryReply& reply) const;

private:
    /// What the disk lacks if it was put back before this start, or before one that never caught up.
    struct Doubt {
        wire::TimeSpan span;
        bool blank = false;
        bool ran_before = false;       ///< The disk was blank, though the gateway had run.
        std::vector<StoreId> retired;  ///< The ids that it has given up since, as it did lack something.
        static auto fields(auto& self) { return std::tie(self.span, self.blank, self.ran_before, self.retired); }
    };
    /// One note, so that no power cut parts an id from its record.
    struct Kept {
        StoreId id{};
        bool born_whole = false;
        bool catching_up = true;
        Doubt doubt;
        /// An earlier id, which was taken for gone while this disk was away.
        std::optional<StoreId> returning;
        StoreTable table;
        static auto fields(auto& self) {
            return std::tie(self.id, self.born_whole, self.catching_up, self.doubt, self.returning, self.table);
        }
    };
    /// From a peer's last offer.
    struct Heard {
        Instant at;
        wire::Damage damage;
        wire::Trimmed trimmed;
        std::optional<wire::StoreMark> checked;
        bool has_saved_start = false;  ///< Until then, its offers leave out any loss of its own.
    };

    void open(const GatewayConfig& config, const Directory& directory, const Notes& notes);
    void take_new_id();
    /// The disk lacks what it stored in the doubt.
    void retire_own_id();
    /// The same, but what the disk could vouch for, it still can.
    void pass_over_own_id();
    /// An earlier store at this address is gone with all its rows, and no table knew of it.
    void retire_unknown(StoreId id);
    void take_marks(const std::vector<wire::StoreMark>& marks);
    void check(const wire::StoreMark& mark);
    void note_last_seen(const wire::StoreMark& mark);
    void widen_doubt(const StoreTable& news);
    void retire_others();
    void succeed_earlier_store();
    /// Returns the stores that it has found gone.
    std::vector<StoreId> retire_unlisted(StoreTable& table) const;
    /// The same for founders that have left with no store on record. Only a lost store may have met theirs.
    std::vector<StoreId> retire_unmet(StoreTable& table) const;
    void follow_newcomer(const Directory& directory);
    void follow_leaver(const Directory& directory, bool was_level);
    void review_enrolment();
    void follow_clock();
    void inherit_trims();
    void make_second_copies();
    /// Notes in the table what this store has done about that one. Returns false while it has more to do.
    bool has_made_copies_for(const wire::StoreRecord& store, const wire::GoneStore& gone);
    void finish_catching_up();
    /// Draws the conclusions of any change, and saves them.
    void review();

    /// Nothing until the id and this start are synced.
    [[nodiscard]] std::optional<wire::StoreMark> synced_mark() const;
    [[nodiscard]] bool is_listed(Address gateway) const;
    /// The listed gateways but for a newcomer, on whose disk no row depends.
    [[nodiscard]] std::vector<Address> holders() const;
    [[nodiscard]] bool is_live(StoreId id) const;
    [[nodiscard]] const wire::DamagedRows* unmended_rows_in(const wire::GoneStore& gone) const;
    /// Part of this disk is damaged, and the table has no loss for it.
    [[nodiscard]] bool awaits_mending() const;
    [[nodiscard]] bool is_trimmed(const StoreLoss& loss) const;
    [[nodiscard]] std::string trouble_in(const wire::TimeSpan& dated, const wire::TimeSpan& stored) const;
    [[nodiscard]] std::string untold_loss_in(const wire::TimeSpan& stored) const;

    BatchLog& log_;
    Ring& ring_;
    const PlantClock& clock_;
    Address address_;
    bool is_drill_;
    std::string name_;
    std::optional<Address> newcomer_;  ///< The gateway that is catching up after being added.
    std::optional<Address> released_;
    std::uint32_t steps_ = 0;  ///< Of the last lists.
    std::vector<Address> listed_;
    std::map<Address, std::string> names_;  ///< Of the gateways that are listed, or have been.
    std::uint64_t lists_version_ = 0;
    Random ids_;
    Instant started_at_;
    Instant now_;
    StoreMarks marks_;
    SecondCopies second_copies_;
    GoneDates gone_dates_;
    Comeback comeback_;
    Enrolment enrolment_;

    Kept kept_;
    Buffer note_;  ///< `kept_`, as it was last given to the log.
    bool had_caught_up_ = false;
    bool start_saved_ = false;
    /// What peers are told while a new id is not synced. If they knew of it, a crash would make it a gone store.
    std::optional<StoreTable> table_before_id_;
    /// The gone stores for which this start has had its rows copied. If a controller then shows that the disk had gone
    /// back, that was no help to the rows that it lacked.
    std::vector<StoreId> copied_for_;
    std::vector<StoreLoss> losses_;
    std::vector<wire::Enrolled> enrolled_;  ///< As peers are told.
    std::map<Address, Heard> heard_;
    std::set<Address> level_with_;
    bool has_news_ = false;
};

}  // namespace punctual
