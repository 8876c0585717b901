#pragma once

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// A start gives up its store's id if it can't read the newest entries, or runs from a copy. The disk may still have
/// rows that a loss on record covers. This finds out when it can vouch for them, and takes that much of the loss back.
class Comeback {
public:
    Comeback(const Notes& notes, BatchLog& log);

    /// The store lacks nothing if the log's unlisted entries can be read later.
    void after_unreadable(StoreId id);
    /// The store is a copy, with this table and all of its rows up to that time.
    void after_copy(StoreId id, const StoreTable& table, UtcTime whole_until);
    [[nodiscard]] bool is_of_copy() const { return kept_.whole_until.has_value(); }
    /// A witness has seen a later state of that store.
    void on_gone_back(StoreId id);
    void give_up() { save({}); }

    /// Follows the reading of those entries.
    void review();
    /// Whether this disk can now stand in for that gone store. A copy gives up an id at each start until it has heard
    /// its peers, and stands in for all those `retired` ones too.
    [[nodiscard]] bool vouches_for(const StoreTable& table, const wire::StoreRecord& store,
                                   const std::vector<StoreId>& retired) const;
    /// Call it once this disk's rows have second copies. A store with another id stays gone with what a copy lacks.
    void conclude(StoreTable& table, const std::vector<StoreId>& retired);

private:
    struct Kept {
        std::optional<StoreId> id;
        std::vector<LogPosition> unread;     ///< Segments.
        std::optional<UtcTime> whole_until;  ///< Of a copy.
        std::vector<StoreId> settled;        ///< The stores that had gone, and were made up for, when it was taken.
        static auto fields(auto& self) { return std::tie(self.id, self.unread, self.whole_until, self.settled); }
    };

    void save(Kept kept);
    /// The stores of other gateways that have gone since the copy was taken.
    [[nodiscard]] std::vector<wire::StoreRecord> gone_since(const StoreTable& table, Address own) const;

    BatchLog& log_;
    Kept kept_;
};

}  // namespace punctual
