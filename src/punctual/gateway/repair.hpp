#pragma once

#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/page_server.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/store_tracker.hpp"

namespace punctual {

/// Makes missing copies again, whatever took them. Each gateway offers what it holds to those that should hold it too,
/// and they fetch what they lack, newest first, a page at a time from each, so that live batches never queue behind
/// much.
class Repair {
public:
    Repair(const GatewayConfig& config, BatchLog& log, Ring& ring, StoreTracker& stores, const PlantClock& clock,
           GatewayCounters& counters)
        : config_(config), log_(log), ring_(ring), stores_(stores), clock_(clock), counters_(counters) {}

    void tick(Instant now);
    void on_offer(Instant now, Address from, const wire::Offer& offer);
    void on_want(Address from, wire::Want want) { pages_.on_want(from, std::move(want)); }
    void on_page(Instant now, Address from, const wire::Page& page);

    /// The ring may have other homes now.
    void on_directory();
    /// Whether this disk has had all of an offer that the peer has made since then.
    [[nodiscard]] bool is_level_with(Address peer) const {
        return donors_.contains(peer) && donors_.at(peer).was_level;
    }

    /// Whether that peer keeps a longer history, of which this disk has declined a part.
    [[nodiscard]] bool keeps_less_than(Address peer) const {
        return donors_.contains(peer) && donors_.at(peer).keeps_more && donors_.at(peer).declined_some;
    }

    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return fetch_at_; }

private:
    /// A peer that has made an offer.
    struct Donor {
        Holdings offered;
        Holdings missing;
        Holdings lacks;  ///< As its last page said.
        Holdings damaged;
        wire::Trimmed trimmed;
        bool awaits_taken = false;
        bool is_current = false;  ///< Its offer has come since the directory last changed.
        bool is_coarse = false;
        bool was_level = false;
        bool keeps_more = false;
        bool declined_some = false;  ///< Of its last offer.
        Instant offered_at;
        /// Batches in an offer may still be on their way here from their origin.
        Instant not_before;
        std::optional<UtcTime> reached;
        std::optional<Instant> answer_by;
    };

    void make_offers(Instant now);
    void settle(Address address, Donor& donor);
    [[nodiscard]] bool have_peers_trimmed(Instant now, const wire::Damage& find) const;
    [[nodiscard]] bool is_old(Instant now, std::optional<UtcTime> reached) const;

    const GatewayConfig& config_;
    BatchLog& log_;
    Ring& ring_;
    StoreTracker& stores_;
    const PlantClock& clock_;
    GatewayCounters& counters_;

    std::optional<Instant> offered_at_;
    bool owes_answer_ = false;  ///< A donor waits to hear that this disk has all that it offered.
    std::vector<LinkId> working_links_;
    PageServer pages_{log_, ring_};

    std::map<Address, Donor> donors_;
    Holdings declined_;  ///< Offered, but past this gateway's retention. They are tried again when there is room.
    bool had_room_ = true;
    Holdings unsynced_;  ///< Fetched, and waiting for the disk.
    Instant fetch_at_ = never;
    Instant next_old_page_ = Instant::min();
};

}  // namespace punctual
