#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/damage_losses.hpp"
#include "punctual/gateway/departures.hpp"
#include "punctual/gateway/lives.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/relived.hpp"
#include "punctual/gateway/ring.hpp"

namespace punctual {

/// How far this gateway's disk can be trusted about the past.
///
/// An old disk looks like one that was only switched off, so every start doubts the time from its newest row until
/// then. The doubt ends when it has all that every other gateway offers. A reading is on two disks, so if two gateways
/// each wait for the other, it may be lost, and that is kept on record.
///
/// A first start, or one after a clean stop, seems to lack nothing. But so does a new machine or a backup, so it is
/// unconfirmed until peers have said that they know of no other life. Until then it vouches for nobody.
class StoreTracker {
public:
    using Trust = wire::Offer::Trust;

    struct Neighbours {
        BatchLog& log;
        const Ring& ring;
        const PlantClock& clock;
    };

    StoreTracker(Instant now, const GatewayConfig& config, const Directory& directory, const Notes& notes,
                 const Neighbours& neighbours);

    /// Whether a disk with these notes has yet to catch up.
    [[nodiscard]] static bool has_doubt(const Notes& notes);

    void tick(Instant now);

    /// Call it after the ring's.
    void set_directory(const Directory& directory);

    /// Its last life has itself started this one, so no other can have come between. Call it before any offer.
    void take_over();

    /// Notes that this disk is the whole of a life that ended at `boot_count`.
    void close(std::uint64_t boot_count);

    /// Fills in all of an offer but its batches.
    void describe(Address peer, wire::Offer& offer);
    /// Takes in what a peer says of this gateway's lives, of what it lacks itself, and of earlier losses.
    void on_offer(Address from, const wire::Offer& offer);
    /// A controller has known this gateway in that life. If no gateway does, all that did have lost their disks.
    void on_mark(Instant now, const wire::StoreMark& mark);
    /// This life, once a controller may take it in place of the one that it knew.
    [[nodiscard]] std::optional<wire::StoreMark> mark() const;
    /// This disk has all that the peer has offered since this start.
    void on_level_with(Address peer);

    [[nodiscard]] Trust trust() const { return trust_; }
    /// Those on record, and one more while rows that are damaged here are damaged on a peer's disk too.
    [[nodiscard]] std::size_t possible_losses() const;
    /// It lacks nothing but what is on record as lost, and no gateway has lately left.
    [[nodiscard]] bool caught_up() const;
    [[nodiscard]] bool awaits(Address peer) const { return !departures_.open().empty() || lacks_word_of(peer); }
    [[nodiscard]] std::string repair_trouble() const;
    /// What keeps this disk from being whole for that span, but for its retention; empty if nothing.
    [[nodiscard]] std::string trouble() const;
    void qualify(const wire::TimeSpan& asked, wire::RowKind kind, wire::HistoryReply& reply) const;
    /// Why this disk may lack rows of that span; empty if it does not.
    [[nodiscard]] std::string gap_in(const wire::TimeSpan& span, wire::RowKind kind) const;
    /// Why every disk may lack them; empty if not.
    [[nodiscard]] std::string loss_in(const wire::TimeSpan& span, wire::RowKind kind) const;

private:
    /// What a peer's last offer said that it lacks.
    struct Heard {
        UtcTime at;
        wire::Damage damage;
        wire::Trimmed trimmed;
        /// Both knew by then whether they are in doubt, and it had no copies left to make of what this disk may have
        /// held. It also knew of every departure that is settled here, so its own doubt was no shorter than it must be.
        bool can_vouch = false;
    };

    [[nodiscard]] bool lacks_word_of(Address peer) const {
        return trust_ != Trust::whole && !done_with_.contains(peer);
    }
    void correct_start(UtcTime started);
    void check_lives(Address from, const wire::Offer& offer);
    void meet(Address peer, const wire::TimeSpan& doubt);
    /// Settles its trust, if no peer is awaited any more.
    void conclude();
    void begin_doubt();
    void doubt_all_the_past();
    void end_doubt();
    void settle_departures();
    /// What is damaged on that gateway's disk, and is not here, may have had its other copy on one that was lost.
    void record_damage(Address gateway, wire::Damage damage, const wire::TimeSpan& lost);
    void record(const wire::PossibleLoss& loss);
    /// Returns false if the list needs no change for it.
    bool add_to(std::vector<wire::PossibleLoss>& list, const wire::PossibleLoss& loss) const;
    void list_losses();
    [[nodiscard]] std::string trouble_in(const wire::TimeSpan& dated, const wire::TimeSpan& stored) const;
    /// Part of this disk is damaged, and no loss on record says so.
    [[nodiscard]] bool awaits_mending() const;
    [[nodiscard]] bool awaits_anyone() const;
    /// A peer holds batches of a life of this name that no peer has yet explained.
    [[nodiscard]] bool has_unexplained_life() const;
    [[nodiscard]] bool is_explained(std::uint64_t life) const;
    [[nodiscard]] std::string past_retention() const;
    [[nodiscard]] std::string in_words(const wire::PossibleLoss& loss) const;

    BatchLog& log_;
    const Ring& ring_;
    const PlantClock& clock_;
    Instant started_at_;
    StreamId own_;
    UtcTime started_;  ///< The latest that it has ever seemed to be.
    wire::TimeSpan life_;
    Relived relived_;
    Lives lives_;
    Departures departures_;
    DamageLosses damage_losses_;
    /// As far as it knows, this gateway has never run before.
    bool new_;
    /// Its last life was the first start of a name that had come back, and still awaited a peer when it stopped.
    bool stopped_new_ = false;
    Trust trust_ = Trust::in_doubt;
    wire::TimeSpan doubt_;
    /// It has been level with nobody, so a peer that tells of another life still puts it in doubt.
    bool presumed_ = false;
    /// It was whole when it stopped, so one peer that is whole can confirm it if it has taken over.
    bool one_witness_will_do_ = false;
    bool met_whole_ = false;  ///< These two are of the peers that it has heard while unconfirmed.
    bool met_empty_ = false;
    bool took_over_ = false;
    bool closed_ = false;
    std::set<std::uint64_t> unknown_lives_;  ///< That controllers have named. Every peer is asked about them.
    std::set<std::uint64_t> former_lives_;   ///< Whose batches peers hold, and that may be from before it left.
    std::optional<wire::PossibleLoss> met_;  ///< The last that this start itself was part of.
    std::set<Address> done_with_;            ///< Those that have confirmed it or, in doubt, that it is level with.
    std::map<Address, Heard> heard_;
    /// The lives that each peer knows from before this name left. They are taken over only when no peer has objected.
    std::map<Address, std::vector<std::uint64_t>> excused_;
    std::vector<wire::PossibleLoss> lasting_losses_;
    std::vector<wire::PossibleLoss> losses_;  ///< Those, and the losses by damage that have not been withdrawn.
};

}  // namespace punctual
