#pragma once

#include <map>

#include "punctual/wire/control.hpp"

namespace punctual::control {

/// The batches that a follower has fetched, and not yet given out whole. A cursor leaves out those of which no row has
/// been given: the one gateway that has such a batch may be away when the follower resumes, and its rows must then
/// still count as new.
class UnbegunBatches {
public:
    /// `rows` are the times of those that are yet to be given out.
    void add(const BatchId& batch, wire::TimeSpan rows);
    /// The batch has been begun in another way.
    void begin(const BatchId& batch);
    /// The rows from before this time have been given out.
    void pass(UtcTime until);
    /// Removes them, and the batches without rows between them, so that the set keeps to a few runs.
    void remove_from(Holdings& batches) const;
    /// Those of them that have rows yet to be given out.
    [[nodiscard]] Holdings unfinished_among(const Holdings& batches) const;

private:
    std::multimap<UtcTime, BatchId> waiting_;     ///< By their first rows.
    std::multimap<UtcTime, BatchId> unfinished_;  ///< By their last.
    std::map<StreamId, std::uint64_t> begun_to_;  ///< No batch from this number on has been begun.
};

}  // namespace punctual::control
