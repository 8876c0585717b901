#include "punctual/gateway/batch_log.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace punctual {
namespace {

// A segment is read in one go, between live batches, so it is small. Its summary takes about 300 bytes of memory.
constexpr std::uint64_t segment_bytes = std::uint64_t{256} << 10;
constexpr LogPosition segment_entries = 4096;
constexpr std::size_t max_waiting_bytes = std::size_t{8} << 20;
constexpr std::size_t usual_entry_bytes = 512;
constexpr Duration slow_sync = 100ms;
constexpr Duration probe_period = 1s;
// More than any two clocks can differ, and little enough to calculate with.
constexpr Duration longest_uncertainty = std::chrono::years(10'000);

constexpr std::string_view segment_prefix = "segment/";
constexpr const char* damage_note = "damaged";
constexpr const char* uncertainty_note = "uncertainty";

std::string note_name(const Segment& segment) { return fmt::format("{}{:016x}", segment_prefix, segment.from); }

BatchLog::Extent extent_of(const Segment& segment) { return {segment.from, segment.to, segment.latest()}; }

}  // namespace

BatchLog::BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, Notes& found,
                   OnSynced on_synced)
    : BatchLog(store, retention, counters, store.contents(), found, std::move(on_synced)) {}

BatchLog::BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, StoreContents contents,
                   Notes& found, OnSynced on_synced)
    : store_(store),
      counters_(counters),
      on_synced_(std::move(on_synced)),
      expiry_(retention, contents.notes, trim_.notes) {
    found = std::move(contents.notes);
    if (auto kept = find_note<Damage>(found, damage_note); kept && kept->batches.well_formed()) damage_ = *kept;
    for (const auto& [name, note] : found) {
        if (name == uncertainty_note) most_uncertainty_ = from_note<Duration>(note).value_or(most_uncertainty_);
        if (!name.starts_with(segment_prefix)) continue;
        std::optional<Segment> segment = from_note<Segment>(note);
        if (segment && segment->from < segment->to && segment->to <= contents.end && segment->batches.well_formed()) {
            open_.from = open_.to = std::max(open_.to, segment->to);
            index_.add(std::move(*segment));
        } else {
            set_note(name, {});
        }
    }
    load_tail(contents.end);
    holdings_ = index_.holdings();
    holdings_.add(open_.batches);
}

void BatchLog::load_tail(LogPosition end) {
    while (open_.to < end) {
        const LogPosition to = std::min(end, open_.to + segment_entries);
        for (const StoreEntry& entry : store_.read_now({open_.to, to})) {
            open_.bytes += entry.bytes.size();
            const auto list = [&](const wire::Batch& batch) { open_.add(batch.id, batch.times); };
            if (!for_each_batch(entry.bytes, list)) ++counters_.torn_entries;
        }
        open_.to = to;
        if (to < end) close_segment();
    }
}

void BatchLog::append(const wire::Batch& batch, Source source) {
    if (closed_ || next_.entry.size() > max_waiting_bytes) return;
    if (next_.entry.empty()) next_.entry = blank_record(usual_entry_bytes);
    encode(next_.entry, batch);
    next_waiters_.push_back({batch.id, batch.times, source});
    for_each_row(batch, [&](const BatchRow& row) {
        if (row.uncertainty <= most_uncertainty_) return;
        most_uncertainty_ = 2 * std::min(row.uncertainty, longest_uncertainty);
        set_note(uncertainty_note, to_note(most_uncertainty_));
    });
}

void BatchLog::set_note(const std::string& name, Buffer note) {
    if (!closed_) next_.notes[name] = std::move(note);
}

bool BatchLog::has_saved(const std::string& name) const {
    return !closed_ && !next_.notes.contains(name) && !(writing_since_ && writing_notes_.contains(name));
}

void BatchLog::flush(Instant now) {
    if (writing_since_) return;
    const bool trims = trim_.trim_to > trim_.trim_from;
    if (std::exchange(trim_alone_, false) && trims) return start_write(now, {});
    const bool chores = !next_.notes.empty() || !trim_.notes.empty();
    if (next_.entry.empty() && (!chores || error_)) return;

    if (!next_.entry.empty()) seal_record(next_.entry);
    writing_waiters_.swap(next_waiters_);
    start_write(now, std::exchange(next_, {}));
}

void BatchLog::start_write(Instant now, StoreWrite write) {
    writing_bytes_ = write.entry.size();
    writing_notes_ = write.notes;
    writing_trim_ = std::exchange(trim_, {});
    writing_since_ = now;
    for (const auto& [name, note] : writing_trim_.notes) write.notes[name] = note;
    write.trim_from = writing_trim_.trim_from;
    write.trim_to = writing_trim_.trim_to;
    store_.write(std::move(write));
}

void BatchLog::on_written(Instant now, const std::optional<std::string>& error) {
    last_write_took_ = now - writing_since_.value();
    mean_write_ += (last_write_took_ - mean_write_) / 8;
    last_write_ended_ = now;
    writing_since_.reset();
    error_ = error;
    if (error) {
        ++counters_.failed_syncs;
        const bool was_alone = writing_bytes_ == 0 && writing_notes_.empty();
        next_.notes.merge(writing_notes_);
        trim_.notes.merge(writing_trim_.notes);
        trim_.trim_from = writing_trim_.trim_from;
        trim_.trim_to = writing_trim_.trim_to;
        writing_waiters_.clear();
        plan_trim();
        trim_alone_ = !was_alone;
        return;
    }
    ++counters_.syncs;
    if (writing_bytes_ > 0) ++open_.to;
    open_.bytes += writing_bytes_;
    for (const Waiter& waiter : writing_waiters_) {
        open_.add(waiter.batch, waiter.times);
        holdings_.add(waiter.batch);
        on_synced_(now, waiter.batch, waiter.source);
    }
    writing_waiters_.clear();
    if (open_.bytes >= segment_bytes || open_.to - open_.from >= segment_entries) close_segment();
    plan_trim();
}

void BatchLog::close_segment() {
    // The summary is written only after its entries are safe, so it never lists what a power cut took.
    set_note(note_name(open_), to_note(open_));
    if (!closed_) expiry_.save_age();
    const LogPosition end = open_.to;
    index_.add(std::exchange(open_, {end, end}));
}

void BatchLog::tick(Instant now, UtcTime utc) {
    if (closed_) return;
    // Rows that an earlier start dated ahead would hide the times of all that shared their segment.
    if (!std::exchange(ticked_, true) && open_.latest() > utc) close_segment();
    expiry_.tick(now, utc, index_, newest_time());
    if (!damage_.batches.empty()) {
        damage_.batches.remove(holdings_);
        if (expiry_.is_past(damage_.times.to)) damage_.batches = {};
        if (damage_.batches.empty()) set_note(damage_note, {});
    }
    counters_.stored_bytes = index_.bytes() + open_.bytes;
    if (writing_since_) return;
    plan_trim();
    // Peers send nothing to a disk that is slow or has failed, so it has to find out by itself that it is well again.
    if (health(now) != wire::DiskHealth::good && now - last_write_ended_ >= probe_period && next_.entry.empty()) {
        next_.entry = blank_record();
    }
}

void BatchLog::plan_trim() {
    if (closed_ || trim_.trim_to > trim_.trim_from) return;
    const std::uint64_t bytes = index_.bytes() + open_.bytes;
    const Segment* due = expiry_.due(index_, bytes, false);
    if (due == nullptr && store_.short_of_room()) {
        due = expiry_.due(index_, bytes, true);
        if (due != nullptr) ++counters_.trims_for_room;
    }
    if (due == nullptr) return;

    const Segment segment = index_.take(*due);
    holdings_.remove(segment.batches);
    trim_.trim_from = segment.from;
    trim_.trim_to = segment.to;
    next_.notes.erase(note_name(segment));
    trim_.notes[note_name(segment)] = {};
    expiry_.on_trimmed(segment, index_);
}

void BatchLog::read(const Extent& extent, std::optional<FlowId> flow, OnRead on_read) {
    reads_.push_back({extent, flow, std::move(on_read)});
    if (reads_.size() == 1) start_read();
}

void BatchLog::start_read() {
    const Read& read = reads_.front();
    store_.read({read.extent.from, read.extent.to, read.flow});
}

void BatchLog::on_read(Instant now, const std::vector<StoreEntry>& entries) {
    const Read read = std::move(reads_.front());
    reads_.pop_front();
    if (!reads_.empty()) start_read();

    std::vector<wire::Batch> batches;
    bool whole = read.flow || entries.size() == read.extent.to - read.extent.from;
    std::uint64_t bytes = 0;
    for (const StoreEntry& entry : entries) {
        bytes += entry.bytes.size();
        if (!for_each_batch(entry.bytes, [&](const wire::Batch& batch) { batches.push_back(batch); })) whole = false;
    }
    if (!whole && read.extent.from == open_.from) close_segment();
    const Segment* segment = whole ? nullptr : index_.last_below(read.extent.from + 1);
    if (segment != nullptr && segment->from == read.extent.from) {
        // Only a read of all of a closed segment can tell which batches are gone.
        if (read.flow || read.extent.to != segment->to) return this->read(extent_of(*segment), {}, read.on_read);
        forget_unreadable(*segment, batches, bytes);
    }
    read.on_read(now, batches);
}

// What this disk no longer claims, repair brings back.
void BatchLog::forget_unreadable(const Segment& listed, const std::vector<wire::Batch>& readable, std::uint64_t bytes) {
    Holdings left;
    for (const wire::Batch& batch : readable) left.add(batch.id);
    Holdings lost = listed.batches;
    lost.remove(left);
    if (lost.empty()) return;

    ++counters_.torn_entries;
    holdings_.remove(lost);
    const wire::TimeSpan times = listed.times.value_or(wire::TimeSpan{});
    damage_.times = damage_.batches.empty() ? times : damage_.times.joined(times);
    damage_.batches.add(lost);
    set_note(damage_note, to_note(damage_));

    Segment segment = index_.take(listed);
    segment.batches = std::move(left);
    segment.bytes = bytes;
    set_note(note_name(segment), to_note(segment));
    index_.add(std::move(segment));
}

std::optional<BatchLog::Extent> BatchLog::newest_with(const Holdings& wanted, std::optional<UtcTime> no_later) const {
    const Segment* closed = index_.newest_with(wanted, no_later.value_or(UtcTime::max()));
    if (open_.batches.overlaps(wanted) && (closed == nullptr || open_.latest() >= closed->latest())) {
        return extent_of(open_);
    }
    return closed == nullptr ? std::nullopt : std::optional(extent_of(*closed));
}

wire::TimeSpan BatchLog::widened(wire::TimeSpan span) const {
    return {std::max(span.from, UtcTime::min() + most_uncertainty_) - most_uncertainty_, span.to};
}

bool BatchLog::damaged_in(const wire::TimeSpan& span) const {
    return !damage_.batches.empty() && damage_.times.overlaps(widened(span));
}

std::optional<BatchLog::Extent> BatchLog::last_below(std::optional<LogPosition> position) const {
    if (!position && open_.to > open_.from) return extent_of(open_);
    const Segment* segment = index_.last_below(position.value_or(open_.to));
    return segment == nullptr ? std::nullopt : std::optional(extent_of(*segment));
}

std::vector<BatchLog::Extent> BatchLog::overlapping(wire::TimeSpan span) const {
    span = widened(span);
    std::vector<Extent> extents;
    for (const Segment* segment : index_.overlapping(span)) extents.push_back(extent_of(*segment));
    if (open_.times && open_.times->overlaps(span)) extents.push_back(extent_of(open_));
    return extents;
}

std::optional<UtcTime> BatchLog::newest_time(UtcTime no_later) const {
    const Segment* closed = index_.last_until(no_later);
    const UtcTime newest = std::max(open_.latest() <= no_later ? open_.latest() : UtcTime{},
                                    closed != nullptr ? closed->latest() : UtcTime{});
    return newest == UtcTime{} ? std::nullopt : std::optional(newest);
}

Duration BatchLog::sync_time(Instant now) const {
    const Duration under_way = writing_since_ ? now - *writing_since_ : 0us;
    return under_way > slow_sync ? std::max(under_way, mean_write_) : mean_write_;
}

wire::DiskHealth BatchLog::health(Instant now) const {
    if (error_) return wire::DiskHealth::failed;
    const bool slow = last_write_took_ > slow_sync || (writing_since_ && now - *writing_since_ > slow_sync);
    return slow ? wire::DiskHealth::slow : wire::DiskHealth::good;
}

}  // namespace punctual
