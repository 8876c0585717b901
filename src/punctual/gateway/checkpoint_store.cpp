#include "punctual/gateway/checkpoint_store.hpp"

#include <fmt/core.h>

namespace punctual {
namespace {

constexpr const char* group_prefix = "checkpoints/";
constexpr std::string_view journal_prefix = "checkpoint-journal/";

template <class List = std::vector<wire::Checkpoint>>
struct JournalNote {
    std::uint64_t number = 0;
    List changes;
    static auto fields(auto& self) { return std::tie(self.number, self.changes); }
};

}  // namespace

CheckpointStore::CheckpointStore(const Notes& notes, BatchLog& log) : log_(log), groups_(group_prefix, notes, log) {
    for (const auto& [name, note] : notes) {
        const bool in_journal = name.starts_with(journal_prefix);
        if ((in_journal || name.starts_with(group_prefix)) && !open_record(note)) {
            damaged_ = true;
            log_.set_note(name, {});
        } else if (const auto entry = in_journal ? from_note<JournalNote<>>(note) : std::nullopt) {
            for (const wire::Checkpoint& change : entry->changes) groups_.keep(change);
            journal_.push_back({name, mark()});
            next_number_ = entry->number + 1;
        }
    }
    synced_ = mark();
}

bool CheckpointStore::keep(const wire::Checkpoint& checkpoint) {
    if (!groups_.keep(checkpoint)) return false;
    changed_.resize(groups_.end());
    changed_.set(number(checkpoint.flow));
    return true;
}

bool CheckpointStore::keep_if_later(const wire::Checkpoint& checkpoint) {
    const wire::Checkpoint* old = groups_.find(checkpoint.flow);
    return (old == nullptr || old->precedes(checkpoint)) && keep(checkpoint);
}

void CheckpointStore::advance() {
    if (log_.writing()) return;
    if (!journal_.empty() && journal_.back().through > synced_) {
        if (!log_.has_saved(journal_.back().name)) return;
        synced_ = journal_.back().through;
        groups_synced_ = journal_.back().groups_through;
    }
    append();
}

void CheckpointStore::append() {
    if (changed_.empty()) return;
    for (; !journal_.empty() && journal_.front().through <= groups_synced_; journal_.pop_front())
        log_.set_note(journal_.front().name, {});
    JournalNote<CheckpointRefs> entry{next_number_++};
    for (std::size_t flow = changed_.find_first(); flow < changed_.size(); flow = changed_.find_next(flow))
        entry.changes.emplace_back(*groups_.find(static_cast<FlowId>(flow)));
    changed_.clear();
    journal_.push_back({fmt::format("{}{:016x}", journal_prefix, entry.number), mark(), groups_.changes_in_log()});
    log_.set_note(journal_.back().name, to_note(entry));
}

}  // namespace punctual
