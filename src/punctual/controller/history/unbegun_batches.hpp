#pragma once

#include <map>

#include "punctual/core/time.hpp"
#include "punctual/wire/holdings.hpp"

namespace punctual::control {

/// The batches that a follower has fetched, but of which it has given out no row yet. A cursor leaves them out: the one
/// gateway that has such a batch may be away when the follower resumes, and its rows must then still count as new.
class UnbegunBatches {
public:
    void add(const BatchId& batch, UtcTime first_row) { waiting_.emplace(first_row, batch); }
    /// The batch has been begun in another way.
    void begin(const BatchId& batch);
    /// The rows from before this time have been given out.
    void pass(UtcTime until);
    /// Removes them, and the batches without rows between them, so that the set keeps to a few runs.
    void remove_from(Holdings& batches) const;

private:
    std::multimap<UtcTime, BatchId> waiting_;
    std::map<StreamId, std::uint64_t> begun_to_;  ///< No batch from this number on has been begun.
};

}  // namespace punctual::control
