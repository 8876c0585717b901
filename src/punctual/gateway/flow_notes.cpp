#include "punctual/gateway/flow_notes.hpp"

#include "punctual/wire/wire.hpp"

namespace punctual {
namespace {

constexpr std::size_t notes_per_save = 4;

struct Format1Checkpoint : wire::Checkpoint {
    static auto fields(auto& self) { return std::tie(self.flow, self.next_serial, self.state); }
};

std::vector<wire::Checkpoint> checkpoints_in(ByteView note) {
    if (auto group = from_note<wire::Checkpoints>(note); group && note[0] > 1) return std::move(group->checkpoints);
    const auto old = from_note<std::vector<Format1Checkpoint>>(note).value_or(std::vector<Format1Checkpoint>{});
    return {old.begin(), old.end()};
}

CheckpointRefs listed(const auto& group) {
    CheckpointRefs list;
    list.reserve(group.size());
    for (const std::optional<wire::Checkpoint>& checkpoint : group) {
        if (checkpoint) list.emplace_back(*checkpoint);
    }
    return list;
}

}  // namespace

FlowNotes::FlowNotes(std::string prefix, const Notes& notes, BatchLog& log) : prefix_(std::move(prefix)), log_(log) {
    for (auto note = notes.lower_bound(prefix_); note != notes.end() && note->first.starts_with(prefix_); ++note) {
        for (const wire::Checkpoint& checkpoint : checkpoints_in(note->second)) keep(checkpoint);
    }
    changed_groups_.clear();
}

bool FlowNotes::keep(const wire::Checkpoint& checkpoint) {
    if (checkpoint.state.size() > wire::max_checkpoint_bytes) return false;
    const std::size_t group = number(checkpoint.flow) / flows_per_note;
    std::optional<wire::Checkpoint>& old = kept_[group][number(checkpoint.flow) % flows_per_note];
    if (old && checkpoint.precedes(*old)) return false;
    if (old && !old->precedes(checkpoint) && checkpoint.state == old->state) return false;
    old = checkpoint;
    end_ = std::max<std::uint32_t>(end_, number(checkpoint.flow) + 1U);
    changed_groups_.try_emplace(group, changes_++);
    return true;
}

const wire::Checkpoint* FlowNotes::find(FlowId flow) const {
    const auto group = kept_.find(number(flow) / flows_per_note);
    if (group == kept_.end()) return nullptr;
    const std::optional<wire::Checkpoint>& kept = group->second[number(flow) % flows_per_note];
    return kept ? &*kept : nullptr;
}

std::uint64_t FlowNotes::changes_in_log() const {
    std::uint64_t given = changes_;
    for (const auto& [group, before] : changed_groups_) given = std::min(given, before);
    return given;
}

void FlowNotes::save_some() {
    for (std::size_t saved = 0; saved < notes_per_save && !changed_groups_.empty(); ++saved) {
        const auto next = changed_groups_.lower_bound(next_group_);
        const std::size_t group =
            changed_groups_.extract(next != changed_groups_.end() ? next : changed_groups_.begin()).key();
        next_group_ = group + 1;
        log_.set_note(prefix_ + std::to_string(group), to_note(listed(kept_.at(group))));
    }
}

std::vector<std::vector<wire::Checkpoint>> FlowNotes::all() const {
    static_assert(flows_per_note * (wire::max_checkpoint_bytes + 32) < max_wire_message_bytes);
    std::vector<std::vector<wire::Checkpoint>> lists;
    for (const auto& [number, group] : kept_) {
        if (const CheckpointRefs list = listed(group); !list.empty()) lists.emplace_back(list.begin(), list.end());
    }
    return lists;
}

}  // namespace punctual
