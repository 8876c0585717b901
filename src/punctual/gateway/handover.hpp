#pragma once

#include <algorithm>
#include <map>

#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// `apply` takes a retiring gateway off the lists only once the others have all of each other's rows. After that, a
/// gateway relies on the leaver's disk only as a last resort, and only until it has the new lists. So one that gets
/// those while all work has no copies to make, and its loss just afterwards is no loss of rows.
class Handover {
public:
    /// The lists of that version have ended the leaver's retiring, and this disk was level with every peer.
    void begin(const StoreTable& table, Address leaver, std::uint64_t version) {
        stores_.clear();
        if (std::ranges::any_of(table.stores, is_open)) return;
        for (const wire::StoreRecord& store : table.stores) {
            if (!store.gone) stores_[store.address] = store.id;
        }
        leaver_ = leaver;
        version_ = version;
    }
    void on_lists(Address gateway, std::uint64_t version) { versions_[gateway] = version; }
    /// Call it once a gateway does not work.
    void end() { stores_.clear(); }

    /// Notes who has no copies to make.
    void review(StoreTable& table) {
        const wire::StoreRecord* left = stores_.contains(leaver_) ? find_store(table, stores_.at(leaver_)) : nullptr;
        if (left == nullptr || !left->gone || !is_open(*left)) return;
        wire::GoneStore news{left->gone->span};
        for (const auto& [gateway, store] : stores_) {
            if (gateway != leaver_ && versions_[gateway] >= version_) news.copied.push_back(store);
        }
        merge(table, left->id, news);
    }

private:
    std::map<Address, StoreId> stores_;
    std::map<Address, std::uint64_t> versions_;
    Address leaver_{};
    std::uint64_t version_ = 0;
};

}  // namespace punctual
