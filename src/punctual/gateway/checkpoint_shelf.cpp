#include "punctual/gateway/checkpoint_shelf.hpp"

#include <algorithm>

namespace punctual {
namespace {

// Observers that run side by side don't hear each other. Each passes on what it found as it started.
constexpr std::size_t observers_of_a_flow = 4;
// Half of what may wait on a link, and several hundred bytes for each of those observers of 10,000 flows.
constexpr std::size_t shelf_bytes = std::size_t{16} << 20;
constexpr std::size_t shelved_in_a_list = 128;

}  // namespace

void CheckpointShelf::keep(std::uint64_t observer, const wire::Checkpoint& checkpoint, Instant until) {
    std::vector<Kept>& kept = kept_[checkpoint.flow];
    auto replaced = std::ranges::find(kept, observer, &Kept::observer);
    if (replaced == kept.end() && kept.size() == observers_of_a_flow) replaced = kept.begin();
    const std::size_t freed = replaced != kept.end() ? replaced->checkpoint.state.size() : 0;
    const std::size_t bytes = bytes_ - freed + checkpoint.state.size();
    if (checkpoint.state.size() > wire::max_checkpoint_bytes || bytes > shelf_bytes) return;
    bytes_ = bytes;
    if (replaced != kept.end()) kept.erase(replaced);
    kept.push_back({observer, checkpoint, until});
}

std::vector<wire::Checkpoints> CheckpointShelf::all(Instant now) const {
    std::vector<wire::Checkpoints> lists;
    for (const auto& [flow, kept] : kept_) {
        for (const Kept& each : kept) {
            if (now >= each.until) continue;
            if (lists.empty() || lists.back().checkpoints.size() == shelved_in_a_list) lists.emplace_back();
            lists.back().checkpoints.push_back(each.checkpoint);
        }
    }
    return lists;
}

}  // namespace punctual
