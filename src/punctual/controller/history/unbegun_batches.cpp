#include "punctual/controller/history/unbegun_batches.hpp"

#include <algorithm>
#include <limits>

namespace punctual::control {

void UnbegunBatches::add(const BatchId& batch, wire::TimeSpan rows) {
    waiting_.emplace(rows.from, batch);
    unfinished_.emplace(rows.to, batch);
}

void UnbegunBatches::begin(const BatchId& batch) {
    std::uint64_t& begun_to = begun_to_[batch.stream];
    begun_to = std::max(begun_to, batch.number + 1);
}

void UnbegunBatches::pass(UtcTime until) {
    for (; !waiting_.empty() && waiting_.begin()->first < until; waiting_.erase(waiting_.begin()))
        begin(waiting_.begin()->second);
    unfinished_.erase(unfinished_.begin(), unfinished_.lower_bound(until));
}

Holdings UnbegunBatches::unfinished_among(const Holdings& batches) const {
    Holdings found;
    for (const auto& [last_row, batch] : unfinished_) {
        if (batches.contains(batch)) found.add(batch);
    }
    return found;
}

void UnbegunBatches::remove_from(Holdings& batches) const {
    std::map<StreamId, NumberSet> unbegun;
    for (const auto& [first_row, batch] : waiting_) {
        const auto begun_to = begun_to_.find(batch.stream);
        const bool is_beyond = begun_to == begun_to_.end() || batch.number >= begun_to->second;
        unbegun[batch.stream].add(
            {batch.number, is_beyond ? std::numeric_limits<std::uint64_t>::max() : batch.number + 1});
    }
    Holdings removed;
    for (const auto& [stream, numbers] : unbegun) removed.add(Holdings::Stream{stream, numbers});
    batches.remove(removed);
}

}  // namespace punctual::control
