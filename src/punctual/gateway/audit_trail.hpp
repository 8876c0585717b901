#pragma once

#include <deque>
#include <map>

#include "punctual/gateway/replicator.hpp"
#include "punctual/wire/audit_rows.hpp"

namespace punctual {

/// Gets this gateway's entries of the audit trail onto two disks, however long that takes, and into its log.
///
/// A refusal costs its sender nothing, so each credential gets only a few rows a minute, and the rest are counted.
class AuditTrail {
public:
    static constexpr Duration counting_time = 60s;
    /// So many different refusals of one credential get a row each in that time.
    static constexpr std::size_t most_kinds = 10;

    AuditTrail(const GatewayConfig& config, const PlantClock& clock, const Ring& ring, Replicator& replicator)
        : config_(config), clock_(clock), ring_(ring), replicator_(replicator) {}

    /// Each of the `details` makes a row, and they leave for the disks at once, except at a start. History shows the
    /// rows that several gateways write with one `key` only once.
    void record(Instant now, wire::AuditEvent event, const std::string& who, const std::vector<std::string>& details,
                const std::string& key);
    /// A client may have chosen the `detail`. Without a `key`, the row is this gateway's alone.
    void refuse(Instant now, const std::string& who, std::string_view detail, std::string key = {});
    /// A key that no other entry has.
    std::string own_key();

    /// `can_store` is whether two working disks are in reach.
    void tick(Instant now, bool can_store);
    /// Writes the counts that are still running.
    void close(Instant now) { write_counts(now, never); }

private:
    struct Unconfirmed {
        std::uint64_t number = 0;
        std::vector<wire::HistoryRow> rows;
        Instant made_at;
        UtcTime made;  ///< The same by the clock that has dated the rows.
        std::optional<Instant> stored_at;
    };
    struct Repeats {
        std::string key;  ///< Of the first, so that the counts merge as it does.
        std::uint64_t count = 0;
    };
    struct Refusals {
        Instant since;
        std::map<std::string, Repeats> repeats;  ///< By detail.
        std::uint64_t of_other_kinds = 0;
    };

    void store(Instant now, Unconfirmed& batch);
    void write_counts(Instant now, Instant begun_by);

    const GatewayConfig& config_;
    const PlantClock& clock_;
    const Ring& ring_;
    Replicator& replicator_;
    std::uint64_t last_number_ = 0;
    /// Rows from a start wait until the gateway has compared its clock with a peer's, or has had time to.
    bool has_date_ = false;
    std::optional<Instant> first_tick_;
    /// Refusals wait apart, so that they crowd out no other row.
    std::deque<Unconfirmed> deeds_;
    std::deque<Unconfirmed> refusals_;
    std::map<std::string, Refusals> counts_;  ///< By credential.
};

/// One line of UTF-8 of a few hundred bytes at most, whatever a client has sent.
std::string harmless(std::string_view text);

}  // namespace punctual
