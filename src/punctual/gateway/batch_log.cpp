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
constexpr const char* horizon_note = "horizon";
constexpr const char* uncertainty_note = "uncertainty";

std::string note_name(const Segment& segment) { return fmt::format("{}{:016x}", segment_prefix, segment.from); }

BatchLog::Extent extent_of(const Segment& segment) { return {segment.from, segment.to, segment.latest()}; }

}  // namespace

BatchLog::BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, Notes& found,
                   OnSynced on_synced)
    : store_(store), retention_(retention), counters_(counters), on_synced_(std::move(on_synced)) {
    StoreContents contents = store_.contents();
    found = std::move(contents.notes);
    for (const auto& [name, note] : found) {
        if (name == horizon_note) horizon_ = from_note<UtcTime>(note);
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
    return !closed_ && !next_.notes.contains(name) && !(writing_since_ && retry_.notes.contains(name));
}

void BatchLog::flush(Instant now) {
    if (writing_since_) return;
    const bool chores = !next_.notes.empty() || next_.trim_to > next_.trim_from;
    if (next_.entry.empty() && (!chores || error_)) return;

    if (!next_.entry.empty()) seal_record(next_.entry);
    retry_ = {{}, next_.notes, next_.trim_from, next_.trim_to};
    writing_bytes_ = next_.entry.size();
    writing_waiters_.swap(next_waiters_);
    writing_since_ = now;
    store_.write(std::exchange(next_, {}));
}

void BatchLog::on_written(Instant now, const std::optional<std::string>& error) {
    last_write_took_ = now - writing_since_.value();
    mean_write_ += (last_write_took_ - mean_write_) / 8;
    last_write_ended_ = now;
    writing_since_.reset();
    error_ = error;
    if (error) {
        ++counters_.failed_syncs;
        next_.notes.merge(retry_.notes);
        next_.trim_from = retry_.trim_from;
        next_.trim_to = retry_.trim_to;
        writing_waiters_.clear();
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
    const LogPosition end = open_.to;
    index_.add(std::exchange(open_, {end, end}));
}

void BatchLog::tick(Instant now, UtcTime utc) {
    // A time of day that leaps ahead must not wipe the disk, so rows age at most twice as fast as this clock runs.
    if (!first_tick_) first_tick_ = {now, newest_time().value_or(utc)};
    aged_before_ = std::min(utc, first_tick_->second + 2 * (now - first_tick_->first)) - retention_.age;
    damaged_.remove(holdings_);
    counters_.stored_bytes = index_.bytes() + open_.bytes;
    if (writing_since_ || closed_) return;
    plan_trim();
    // Peers send nothing to a disk that is slow or has failed, so it has to find out by itself that it is well again.
    if (health(now) != wire::DiskHealth::good && now - last_write_ended_ >= probe_period && next_.entry.empty()) {
        next_.entry = blank_record();
    }
}

void BatchLog::plan_trim() {
    const Segment* oldest = index_.oldest();
    if (closed_ || oldest == nullptr || next_.trim_to > next_.trim_from) return;
    if (index_.bytes() + open_.bytes <= retention_.bytes && oldest->latest() >= aged_before_) return;

    const Segment segment = index_.take_oldest();
    holdings_.remove(segment.batches);
    next_.trim_from = segment.from;
    next_.trim_to = segment.to;
    set_note(note_name(segment), {});
    if (segment.times && segment.latest() > horizon_) {
        horizon_ = segment.latest();
        set_note(horizon_note, to_note(*horizon_));
    }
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
    for (const StoreEntry& entry : entries) {
        if (!for_each_batch(entry.bytes, [&](const wire::Batch& batch) { batches.push_back(batch); })) whole = false;
    }
    // Only a read of all of a closed segment can tell which batches are gone.
    if (!whole && read.extent.from == open_.from) {
        const Extent all = extent_of(open_);
        close_segment();
        return this->read(all, std::nullopt, read.on_read);
    }
    if (!whole && read.flow) {
        return this->read(read.extent, std::nullopt, read.on_read);
    }
    if (!whole) forget_unreadable(read.extent, batches);
    read.on_read(now, batches);
}

// What this disk no longer claims, repair brings back.
void BatchLog::forget_unreadable(const Extent& extent, const std::vector<wire::Batch>& readable) {
    std::optional<Segment> segment = index_.take(extent.latest, extent.from);
    if (!segment) return;
    Holdings left;
    for (const wire::Batch& batch : readable) left.add(batch.id);
    const bool lost_some = segment->to == extent.to && segment->batches != left;
    if (lost_some) {
        ++counters_.torn_entries;
        segment->batches.remove(left);
        damaged_.add(segment->batches);
        segment->batches = std::move(left);
        set_note(note_name(*segment), to_note(*segment));
    }
    index_.add(std::move(*segment));
    if (lost_some) {
        holdings_ = index_.holdings();
        holdings_.add(open_.batches);
    }
}

std::optional<BatchLog::Extent> BatchLog::newest_with(const Holdings& wanted, std::optional<UtcTime> no_later) const {
    const Segment* closed = index_.newest_with(wanted, no_later.value_or(UtcTime::max()));
    if (open_.batches.overlaps(wanted) && (closed == nullptr || open_.latest() >= closed->latest())) {
        return extent_of(open_);
    }
    return closed == nullptr ? std::nullopt : std::optional(extent_of(*closed));
}

std::vector<BatchLog::Extent> BatchLog::overlapping(wire::TimeSpan span) const {
    // Segments are listed by their rows' earliest times.
    span.from = std::max(span.from, UtcTime::min() + most_uncertainty_) - most_uncertainty_;
    std::vector<Extent> extents;
    for (const Segment* segment : index_.overlapping(span)) extents.push_back(extent_of(*segment));
    if (open_.times && open_.times->overlaps(span)) extents.push_back(extent_of(open_));
    return extents;
}

std::optional<UtcTime> BatchLog::newest_time() const {
    const UtcTime newest = std::max(open_.latest(), index_.newest() != nullptr ? index_.newest()->latest() : UtcTime{});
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
