#include "punctual/sim/disk.hpp"

#include <algorithm>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/gateway/segment_index.hpp"

namespace punctual::sim {
namespace {

constexpr Duration least_sync = 1ms;
constexpr Duration mean_extra_sync = 500us;
constexpr Duration stalled_sync = 20ms;
constexpr double stall_chance = 0.001;
constexpr Duration least_read = 200us;
constexpr std::size_t read_bytes_per_us = 200;
// Slower than repair.
constexpr Duration time_to_pack = 300ms;

/// Returns the notes that undo the change.
Notes change_notes(Notes& notes, Notes changes) {
    for (auto& [name, bytes] : changes) {
        const auto note = notes.try_emplace(name).first;
        std::swap(note->second, bytes);
        if (note->second.empty()) notes.erase(note);
    }
    return changes;
}

}  // namespace

Disk::Disk(Agenda& agenda, Process& process, Random random, bool packs)
    : agenda_(agenda),
      process_(process),
      random_(random),
      packs_(packs),
      write_timer_(agenda, [this] { finish_write(); }),
      read_timer_(agenda, [this] { finish_read(); }) {}

void Disk::lose_power() {
    host_ = nullptr;
    owes_written_ = false;
    read_.reset();
    write_timer_.set(end_of_time);
    read_timer_.set(end_of_time);
    auto write = std::exchange(write_, std::nullopt);
    if (!write || fills_ > 0) return;

    std::erase_if(write->notes, [this](const auto& /*note*/) { return random_.chance(0.5); });
    auto& entry = write->entry;
    if (!entry.empty()) {
        enum Fate : std::uint8_t { absent, whole, cut_short, garbled, fates };
        const std::uint32_t place = random_.below(static_cast<std::uint32_t>(entry.size()));
        const std::uint32_t fate = random_.below(fates);
        if (fate == absent) entry.clear();
        if (fate == cut_short) entry.resize(place);
        if (fate == garbled) entry[place] ^= static_cast<std::uint8_t>(1 + random_.below(255));
    }
    apply(std::move(*write));
}

void Disk::resume() {
    if (owes_written_) write_timer_.set(agenda_.now());
    if (read_ && read_timer_.due() == end_of_time) read_timer_.set(agenda_.now());
}

void Disk::wipe() { replace({}); }

void Disk::put_back() {
    Image old = image_;
    for (auto undo = undos_.rbegin(); undo != undos_.rend() && undo->at > agenda_.now() - old_age; ++undo) {
        if (undo->whole) {
            old = *undo->whole;
        } else {
            if (undo->trimmed) old.trimmed = *undo->trimmed;
            old.log.cut(undo->end);
            change_notes(old.notes, undo->notes);
        }
    }
    replace(std::move(old));
}

void Disk::for_each_entry(const std::function<void(ByteView)>& visitor) const {
    visit(0, image_.log.end(), [&](LogPosition /*position*/, ByteView entry) { visitor(entry); });
}

StoreContents Disk::contents() { return {image_.log.end(), image_.notes}; }

std::vector<StoreEntry> Disk::read_now(const StoreRead& read) {
    std::vector<StoreEntry> entries;
    visit(read.from, read.to, [&](LogPosition position, ByteView entry) {
        entries.push_back({position, {entry.begin(), entry.end()}});
    });
    return entries;
}

void Disk::write(StoreWrite write) {
    check(!write_ && !owes_written_, "a disk has one write under way at a time");
    write_ = std::move(write);
    write_timer_.set(agenda_.now() + sync_time());
}

void Disk::read(const StoreRead& read) {
    check(!read_, "a disk has one read under way at a time");
    read_ = reads_fail_ ? std::vector<StoreEntry>{} : read_now(read);
    if (read.flow && read_->size() < read.to - read.from) read_->push_back({read.to - 1, {}});
    std::size_t bytes = 0;
    for (const StoreEntry& entry : *read_) bytes += entry.bytes.size();
    read_timer_.set(agenda_.now() + least_read + Duration(bytes / read_bytes_per_us));
}

std::vector<PackedSegment> Disk::take_packed() {
    if (!packs_ || reads_fail_ || agenda_.now() < packs_at_) return {};
    packs_at_ = agenda_.now() + time_to_pack;
    for (const auto& [name, note] : image_.notes) {
        const std::optional<Segment> segment = listed_segment(name, note);
        if (!segment || segment->form.is_packed) continue;
        std::uint64_t bytes = 0;
        visit(segment->from, segment->to, [&](LogPosition /*position*/, ByteView entry) { bytes += entry.size(); });
        return {{segment->from, bytes / packing_ratio}};
    }
    return {};
}

Duration Disk::sync_time() {
    if (!slow_syncs_.empty()) return *slow_syncs_.rbegin();
    return random_.chance(stall_chance) ? stalled_sync : least_sync + random_.exponential(mean_extra_sync);
}

void Disk::visit(LogPosition from, LogPosition to, const std::function<void(LogPosition, ByteView)>& visitor) const {
    for (const auto& [gap_from, gap_to] : image_.trimmed) {
        if (from < std::min(to, gap_from)) image_.log.visit(from, std::min(to, gap_from), visitor);
        from = std::max(from, gap_to);
    }
    if (from < to) image_.log.visit(from, to, visitor);
}

void Disk::trim(Range range) {
    auto& trimmed = image_.trimmed;
    const auto first = std::ranges::lower_bound(trimmed, range.first, {}, &Range::second);
    const auto last = std::ranges::upper_bound(first, trimmed.end(), range.second, {}, &Range::first);
    if (first != last) range = {std::min(range.first, first->first), std::max(range.second, std::prev(last)->second)};
    trimmed.insert(trimmed.erase(first, last), range);
}

void Disk::finish_write() {
    if (auto write = std::exchange(write_, std::nullopt)) {
        owes_written_ = true;
        write_error_ = fills_ > 0 ? std::optional<std::string>("the disk is full") : std::nullopt;
        if (!write_error_) apply(std::move(*write));
    }
    if (process_.paused()) return;
    owes_written_ = false;
    process_.call([this](Instant now) { host_->on_written(now, write_error_); });
}

void Disk::finish_read() {
    if (process_.paused() || !read_) return;
    const std::vector<StoreEntry> entries = std::move(*read_);
    read_.reset();
    process_.call([&](Instant now) { host_->on_read(now, entries); });
}

void Disk::apply(StoreWrite write) {
    remember({agenda_.now(), image_.log.end(), change_notes(image_.notes, std::move(write.notes))});
    if (write.trim_from < write.trim_to) {
        undos_.back().trimmed = image_.trimmed;
        trim({write.trim_from, std::min(write.trim_to, image_.log.end())});
    }
    if (write.entry.empty()) return;
    image_.log.append(write.entry);
    if (tap_) tap_(write.entry);
}

void Disk::replace(Image image) {
    remember({.at = agenda_.now(), .whole = std::make_unique<Image>(std::exchange(image_, std::move(image)))});
}

void Disk::remember(Undo undo) {
    while (!undos_.empty() && undos_.front().at <= undo.at - old_age) undos_.pop_front();
    undos_.push_back(std::move(undo));
}

}  // namespace punctual::sim
