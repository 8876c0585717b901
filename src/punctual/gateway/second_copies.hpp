#pragma once

#include <algorithm>
#include <map>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// For each store that has gone, the batches that this disk held then and that no peer has confirmed since. Any of them
/// may be the last copy. Repair does the copying; this only keeps count.
class SecondCopies {
public:
    enum class Left : std::uint8_t { nothing, only_damaged, some };

    explicit SecondCopies(const BatchLog& log) : log_(log) {}

    /// Begins to count for that store, or goes on.
    Left left_for(StoreId gone, const wire::TimeSpan& span) {
        Holdings ours = log_.holdings();
        if (log_.damaged_in(span)) ours.add(log_.damaged());
        Holdings& owed = owed_.try_emplace(gone, ours).first->second;
        Holdings trimmed = owed;
        trimmed.remove(ours);
        owed.remove(trimmed);
        if (owed.empty()) return Left::nothing;
        return owed.overlaps(log_.holdings()) ? Left::some : Left::only_damaged;
    }

    /// Another store has these.
    void confirm(const Holdings& batches) {
        for (auto& [gone, owed] : owed_) owed.remove(batches);
    }

    void keep_only(const std::vector<StoreId>& gone) {
        std::erase_if(owed_, [&](const auto& each) { return std::ranges::count(gone, each.first) == 0; });
    }

    [[nodiscard]] bool any_owed() const { return !owed_.empty(); }

private:
    const BatchLog& log_;
    std::map<StoreId, Holdings> owed_;
};

}  // namespace punctual
