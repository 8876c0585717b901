#pragma once

#include <span>
#include <string>
#include <vector>

#include "punctual/wire/stores.hpp"

// Which rows may be lost, as pure functions of the table of stores.
//
// An acknowledged row is on the stores of two addresses. So when a store goes, every other may hold last copies, until
// it has had all its rows confirmed by other stores. Rows can be lost only if two stores go, and neither had done that
// for the other. A restart is in no table.
namespace punctual {

using wire::StoreId;
using wire::StoreTable;

/// Commutative, associative and idempotent. Every change to a table is such a merge.
void merge(StoreTable& table, const StoreTable& news);
void merge(StoreTable& table, const wire::StoreRecord& news);
/// Does nothing if the table lacks the store.
void merge(StoreTable& table, StoreId id, const wire::GoneStore& news);

[[nodiscard]] const wire::StoreRecord* find_store(const StoreTable& table, StoreId id);
[[nodiscard]] bool is_open(const wire::StoreRecord& store);
/// Whether `holder` has had all its rows copied since `gone` went, or need not.
[[nodiscard]] bool has_copied(const wire::StoreRecord& holder, const wire::StoreRecord& gone);

/// Whether some rows may have been on these two alone.
[[nodiscard]] bool went_together(const wire::StoreRecord& one, const wire::StoreRecord& other);
/// Stands for whatever store a founder had that was removed or replaced before any store in the table had met it.
[[nodiscard]] StoreId unmet_store(Address gateway);

/// Settles each gone store for which no gateway has copies left to make. `listed` are the plant's gateways.
void settle(StoreTable& table, std::span<const Address> listed);

struct StoreLoss {
    wire::TimeSpan span;
    std::string first;  ///< The names of the two gateways. They are empty for a loss that was adopted.
    std::string second;
};

/// The spans in which rows may have been stored that no store has any more. None lies within another.
[[nodiscard]] std::vector<StoreLoss> losses(const StoreTable& table);

/// The gateways without which an answer may lack rows that were stored in this span.
[[nodiscard]] std::vector<wire::SoleHolder> sole_holders(const StoreTable& table, std::span<const Address> listed,
                                                         const wire::TimeSpan& span);

}  // namespace punctual
