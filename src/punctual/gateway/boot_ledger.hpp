#pragma once

#include <map>
#include <optional>
#include <set>

#include "punctual/core/boot_margin.hpp"
#include "punctual/gateway/batch_log.hpp"
#include "punctual/wire/replication.hpp"

namespace punctual {

/// A serial has room for no more blocks than this.
inline bool in_range(const wire::BootCount& boot) { return boot.count < ~Serial{0} / serial_block; }

/// The records in a store's notes.
std::vector<wire::BootCount> boot_counts_in(const Notes& notes);

/// The highest boot count that each node of the plant is known to have reached, and in which life. It shows when a
/// node's counter has gone back: another life of it then has a count that is no higher.
class BootLedger {
public:
    static constexpr std::uint64_t margin = boot_margin;

    BootLedger(Instant now, const Notes& notes, BatchLog& log);

    /// Only a higher count replaces a record. Returns whether this one did.
    bool keep(Instant now, const wire::BootCount& news);
    [[nodiscard]] std::optional<wire::BootCount> find(Address node) const;
    /// The count that a node must go on from, if another life had reached `claim`'s.
    [[nodiscard]] std::optional<std::uint64_t> safe_count(const wire::BootCount& claim) const;
    /// Since when this gateway has had the record, which must exist.
    [[nodiscard]] Instant known_at(Address node) const { return records_.at(node).known_at; }
    [[nodiscard]] wire::BootCounts all() const;

    /// Writes one note, so that no sync gets much longer.
    void save_some();
    void save_all() {
        while (!changed_groups_.empty()) save_some();
    }

private:
    struct Record {
        wire::BootCount boot;
        Instant known_at;
    };

    BatchLog& log_;
    std::map<Address, Record> records_;
    std::set<int> changed_groups_;
};

}  // namespace punctual
