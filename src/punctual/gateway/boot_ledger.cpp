#include "punctual/gateway/boot_ledger.hpp"

#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

constexpr const char* prefix = "boots/";
constexpr int nodes_per_note = 256;

int group_of(Address node) { return number(node) / nodes_per_note; }

}  // namespace

std::vector<wire::BootCount> boot_counts_in(const Notes& notes) {
    std::vector<wire::BootCount> counts;
    for (auto note = notes.lower_bound(prefix); note != notes.end() && note->first.starts_with(prefix); ++note) {
        const auto group = from_note<wire::BootCounts>(note->second).value_or(wire::BootCounts{});
        counts.insert(counts.end(), group.counts.begin(), group.counts.end());
    }
    return counts;
}

BootLedger::BootLedger(Instant now, const Notes& notes, BatchLog& log) : log_(log) {
    for (const wire::BootCount& boot : boot_counts_in(notes)) keep(now, boot);
    changed_groups_.clear();
}

bool BootLedger::keep(Instant now, const wire::BootCount& news) {
    Record& record = records_[news.node];
    record.boot.node = news.node;
    if (news.count <= record.boot.count) return false;
    record = {news, now};
    changed_groups_.insert(group_of(news.node));
    return true;
}

std::optional<wire::BootCount> BootLedger::find(Address node) const {
    const auto record = records_.find(node);
    return record != records_.end() ? std::optional(record->second.boot) : std::nullopt;
}

std::optional<std::uint64_t> BootLedger::safe_count(const wire::BootCount& claim) const {
    const std::optional<wire::BootCount> record = find(claim.node);
    const bool went_back = record && record->life != claim.life && claim.count <= record->count;
    return went_back ? std::optional(record->count + margin) : std::nullopt;
}

wire::BootCounts BootLedger::all() const {
    wire::BootCounts all;
    for (const auto& [node, record] : records_) all.counts.push_back(record.boot);
    return all;
}

void BootLedger::save_some() {
    if (changed_groups_.empty()) return;
    const int group = changed_groups_.extract(changed_groups_.begin()).value();
    wire::BootCounts note;
    for (auto record = records_.lower_bound(static_cast<Address>(group * nodes_per_note));
         record != records_.end() && group_of(record->first) == group; ++record)
        note.counts.push_back(record->second.boot);
    log_.set_note(prefix + std::to_string(group), to_note(note));
}

}  // namespace punctual
