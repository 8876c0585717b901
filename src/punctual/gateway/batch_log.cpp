#include "punctual/gateway/batch_log.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace punctual {
namespace {

// A segment is read in one go, between live batches, so it is small. Its summary takes about 300 bytes of memory.
constexpr std::uint64_t segment_bytes = std::uint64_t{256} << 10;
constexpr LogPosition segment_entries = 4096;
constexpr std::size_t max_waiting_bytes = std::size_t{8} << 20;
// Until they are packed, repaired rows may take a log past its limit by this part of it.
constexpr std::uint64_t overdraft_divisor = 64;
constexpr std::size_t usual_entry_bytes = 512;
constexpr Duration slow_sync = 100ms;
constexpr Duration hung_sync = 5s;
constexpr Duration probe_period = 1s;
constexpr int most_ticks_in_read = 2s / beat_period;
// What repair brings sooner than this goes with the live batches.
constexpr Duration live_age = 2s;
// More than any two clocks can differ, and little enough to calculate with.
constexpr Duration longest_uncertainty = std::chrono::years(10'000);
// What a row takes in the file besides its payload, if it has a batch and an entry to itself.
constexpr std::uint64_t lone_row_bytes = 96;
// Rows that come fast enough to need more share their batches, and take a third of that.
constexpr std::uint64_t most_reserve = std::uint64_t{1} << 30;

constexpr const char* damage_note = "damaged";
// Batches that were sealed at one instant reach a disk within this of each other, on a switched network.
constexpr Duration longest_gathering = 400us;
constexpr const char* note_syncs_note = "note-syncs";
constexpr const char* uncertainty_note = "uncertainty";

std::string note_name(const Segment& segment) { return fmt::format("{}{:016x}", segment_note_prefix, segment.from); }

BatchLog::Extent extent_of(const Segment& segment) {
    return {segment.from, segment.to, segment.date(), segment.birth(), segment.bytes};
}

/// The late end of its readings' intervals, which no one clock can make too early. A controller's rows have no say.
std::optional<UtcTime> date_of(const wire::Batch& batch) {
    std::optional<UtcTime> date;
    for_each_row(batch, [&](const BatchRow& row) {
        if (row.kind == wire::RowKind::arrival) date = std::max(date, {row.at(batch) + row.uncertainty});
    });
    return date;
}

}  // namespace

BatchLog::BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, Notes& found,
                   OnSynced on_synced)
    : BatchLog(store, retention, counters, store.contents(), found, std::move(on_synced)) {}

BatchLog::BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, StoreContents contents,
                   Notes& found, OnSynced on_synced)
    : store_(store),
      most_bytes_(retention.bytes),
      counters_(counters),
      on_synced_(std::move(on_synced)),
      expiry_(retention, contents.notes, trim_.notes),
      misdating_(contents.notes, next_notes_),
      last_changes_(contents.notes, next_notes_),
      audit_archive_(contents.notes, next_notes_) {
    found = std::move(contents.notes);
    witness_at_start_ = std::move(contents.witness);
    note_syncs_ = find_note<std::uint64_t>(found, note_syncs_note).value_or(0);
    flawed_notes_ = Expiry::is_damaged(found) || is_damaged_note(found, damage_note);
    if (is_damaged_note(found, damage_note)) set_note(damage_note, {});
    open_.from = open_.to = std::min(expiry_.untrimmed_from(), contents.end);
    if (auto kept = find_note<wire::Damage>(found, damage_note); kept && kept->batches.well_formed())
        damage_.add(*kept);
    for (const auto& [name, note] : found) {
        if (name == uncertainty_note) most_uncertainty_ = from_note<Duration>(note).value_or(most_uncertainty_);
        if (!name.starts_with(segment_note_prefix)) continue;
        std::optional<Segment> segment = from_note<Segment>(note);
        if (segment && segment->from < segment->to && segment->to <= contents.end && segment->batches.well_formed()) {
            open_.from = open_.to = std::max(open_.to, segment->to);
            index_.add(std::move(*segment));
        } else {
            flawed_notes_ = true;
            set_note(name, {});
        }
    }
    load_tail(contents.end);
    found_unlisted_ = unlisted_;
    holdings_ = index_.holdings();
    holdings_.add(open_.batches);
    forget_emptied();
}

void BatchLog::forget_emptied() {
    if (std::exchange(emptied_to_, store_.emptied_to()) == store_.emptied_to()) return;
    if (open_.from < emptied_to_) close_segment();
    for (LogPosition below = emptied_to_; const Segment* segment = index_.last_below(below);) {
        below = segment->from;
        if (segment->batches.empty() && segment->bytes == 0) continue;
        forget_unreadable(*segment, {});
        Segment emptied = index_.take(*index_.starting_at(below));
        emptied.bytes = 0;
        set_note(note_name(emptied), to_note(emptied));
        index_.add(std::move(emptied));
    }
}

void BatchLog::load_tail(LogPosition end) {
    if (const Segment* last = index_.last_below(open_.to); last != nullptr && last->times) last_date_ = last->date();
    while (open_.to < end) {
        const LogPosition to = std::min(end, open_.to + segment_entries);
        std::uint64_t unread = to - open_.to;
        counters_.torn_entries += unread;
        for (const StoreEntry& entry : store_.read_now({open_.to, to})) {
            if (entry.position < store_.emptied_to()) continue;
            open_.bytes += entry.bytes.size();
            const auto list = [&](const wire::Batch& batch) {
                const std::optional<UtcTime> date = date_of(batch);
                open_.add(batch.id, batch.times, date);
                if (date) last_date_ = date;
            };
            if (for_each_batch(entry.bytes, list)) {
                --unread;
                --counters_.torn_entries;
            } else if (entry.position + 1 == end) {
                --unread;
                ended_torn_ = true;
            }
        }
        open_.to = to;
        if (open_.times) open_.born.time = expiry_.age_clock();
        if (unread > 0) unlisted_.insert(open_.from);
        // Once it is closed, the next start does not meet the same damage.
        if (to < end || unread > 0 || ended_torn_) close_segment();
    }
}

// The read may have failed for only a moment, and a segment without a date would be the first to go.
void BatchLog::date_unlisted(UtcTime today) {
    for (const LogPosition from : found_unlisted_) {
        if (!unlisted_.contains(from)) continue;
        Segment segment = index_.take(*index_.starting_at(from));
        segment.born.time = std::max(today, expiry_.age_clock().value_or(today));
        set_note(note_name(segment), to_note(segment));
        index_.add(std::move(segment));
    }
}

void BatchLog::suspect(LogPosition segment) {
    if (has_segment(segment)) unlisted_.insert(segment);
}

void BatchLog::reserve_room_for(const std::vector<FlowEntry>& flows) {
    std::uint64_t bytes = 0;
    for (const auto& [name, loop, spec] : flows) {
        // A command has a row, and so has its receipt.
        const std::uint64_t rows = (spec.direction == Direction::down ? 2 : 1) * (1h / std::max(spec.min_period, 1us));
        bytes += rows * (lone_row_bytes + spec.payload_bytes);
    }
    reserve_ = std::min(bytes, most_reserve);
}

void BatchLog::append(const wire::Batch& batch, Source source) {
    if (closed_ || next_.bytes.size() > max_waiting_bytes) return;
    const std::optional<UtcTime> date = date_of(batch);
    if (!date) {
        misdating_.on_controllers_rows(batch.times);
        last_changes_.on_batch(batch);
    }
    add_to(next_, batch, date.value_or(today_.value_or(batch.times.to)), expiry_.age_clock(), source);
}

Holdings BatchLog::take_page(const wire::Page& page) {
    Holdings declined;
    UtcTime declined_until = UtcTime::min();
    UtcTime taken_until = UtcTime::min();
    std::vector<std::tuple<const wire::Batch*, UtcTime, UtcTime>> taken;
    if (closed_ || waiting_bytes() > max_waiting_bytes) return {};
    for (const wire::Batch& batch : page.batches) {
        const UtcTime date = date_of(batch).value_or(page.reached.value_or(batch.times.to));
        const UtcTime birth = expiry_.adopt(date, page);
        const bool has_expired = expiry_.has_expired(date, birth);
        if (!has_expired && (has_room() || !expiry_.would_go_first(date, birth, index_))) {
            taken.emplace_back(&batch, date, birth);
            taken_until = std::max(taken_until, date);
        } else if (has_expired || size().to_pack == 0) {
            // While packing may still make room for it, the batch is left to be fetched again.
            declined.add(batch.id);
            declined_until = std::max(declined_until, date);
        }
    }
    if (!declined.empty()) expiry_.forgo(declined, declined_until);
    if (taken.empty()) return declined;
    const bool is_fresh = taken_until + live_age >= today_;
    // They are trimmed as one, so they must be a small part of the log.
    const std::uint64_t most_shared = std::min<std::uint64_t>(shared_page_bytes, most_bytes_ / 16);
    const bool shares = !old_pages_.empty() && old_pages_.back().bytes.size() <= most_shared &&
                        std::min(taken_until, old_pages_.back().waiters.back().date) + recent > today_;
    if (!is_fresh && !shares) old_pages_.emplace_back();
    Entry& entry = is_fresh ? next_ : old_pages_.back();
    for (const auto& [batch, date, birth] : taken) add_to(entry, *batch, date, birth, Source::repair);
    counters_.repaired_batches += taken.size();
    return declined;
}

void BatchLog::add_to(Entry& entry, const wire::Batch& batch, UtcTime date, std::optional<UtcTime> birth,
                      Source source) {
    if (entry.bytes.empty()) entry.bytes = blank_record(usual_entry_bytes);
    encode(entry.bytes, batch);
    entry.waiters.push_back({batch.id, batch.times, date, birth, source});
    for_each_row(batch, [&](const BatchRow& row) {
        if (row.kind == wire::RowKind::audit) audit_archive_.add(row.whole(batch));
        const Duration overhang = row.uncertainty - row.before_end;
        if (overhang <= most_uncertainty_) return;
        most_uncertainty_ = 2 * std::min(overhang, longest_uncertainty);
        set_note(uncertainty_note, to_note(most_uncertainty_));
    });
}

void BatchLog::set_note(const std::string& name, Buffer note) {
    set_passing_note(name, std::move(note));
    set_passing_note(note_syncs_note, to_note(note_syncs_ + (writing_since_ ? 2 : 1)));
}

void BatchLog::set_passing_note(const std::string& name, Buffer note) {
    if (!closed_) next_notes_[name] = std::move(note);
}

bool BatchLog::has_saved(const std::string& name) const {
    return !closed_ && !next_notes_.contains(name) && !(writing_since_ && writing_notes_.contains(name));
}

void BatchLog::flush(Instant now, std::size_t expected) {
    if (!next_.waiters.empty()) gather_until_ = std::min(gather_until_, now + longest_gathering);
    if (writing_since_ || (next_.waiters.size() < expected && !next_.waiters.empty() && now < gather_until_)) return;
    const bool trims = trim_.trim_to > trim_.trim_from;
    if (std::exchange(trim_alone_, false) && trims) return start_write(now, {});
    const bool chores = !next_notes_.empty() || !trim_.notes.empty();
    if (next_.bytes.empty() && old_pages_.empty() && (!chores || error_)) return;

    writing_old_page_ = !old_pages_.empty() && (next_.bytes.empty() || !writing_old_page_);
    if (writing_old_page_ && open_.to > open_.from) close_segment();
    Entry& entry = writing_old_page_ ? old_pages_.front() : next_;
    if (!entry.bytes.empty()) seal_record(entry.bytes);
    StoreWrite write{std::exchange(entry.bytes, {}), std::exchange(next_notes_, {})};
    writing_waiters_.swap(entry.waiters);
    if (writing_old_page_) old_pages_.pop_front();
    if (next_.waiters.empty()) gather_until_ = never;
    start_write(now, std::move(write));
}

void BatchLog::start_write(Instant now, StoreWrite write) {
    writing_bytes_ = write.entry.size();
    writing_notes_ = write.notes;
    writing_trim_ = std::exchange(trim_, {});
    writing_since_ = now;
    for (const auto& [name, note] : writing_trim_.notes) write.notes[name] = note;
    write.trim_from = writing_trim_.trim_from;
    write.trim_to = writing_trim_.trim_to;
    write.witness = std::exchange(next_witness_, {});
    write.reserve = std::min(reserve_, most_bytes_ - std::min(most_bytes_, index_.size().bytes));
    store_.write(std::move(write));
}

void BatchLog::on_written(Instant now, const std::optional<std::string>& error) {
    write_before_took_ = std::exchange(last_write_took_, now - writing_since_.value());
    mean_write_ += (last_write_took_ - mean_write_) / 8;
    last_write_ended_ = now;
    writing_since_.reset();
    error_ = error;
    if (error) {
        ++counters_.failed_syncs;
        const bool was_alone = writing_bytes_ == 0 && writing_notes_.empty();
        next_notes_.merge(writing_notes_);
        trim_.notes.merge(writing_trim_.notes);
        trim_.trim_from = writing_trim_.trim_from;
        trim_.trim_to = writing_trim_.trim_to;
        writing_waiters_.clear();
        writing_old_page_ = false;
        forget_emptied();
        plan_trim();
        trim_alone_ = !was_alone;
        return;
    }
    ++counters_.syncs;
    note_syncs_ = find_note<std::uint64_t>(writing_notes_, note_syncs_note).value_or(note_syncs_);
    for (const auto& [name, note] : writing_trim_.notes) {
        if (name.starts_with(segment_note_prefix) && !note.empty()) set_passing_note(name, {});
    }
    if (writing_bytes_ > 0) ++open_.to;
    open_.bytes += writing_bytes_;
    for (const Waiter& waiter : writing_waiters_) {
        open_.add(waiter.batch, waiter.times, waiter.date);
        open_.born.time = std::max(open_.born.time, waiter.birth);
        holdings_.add(waiter.batch);
        on_synced_(now, waiter.batch, waiter.source);
    }
    writing_waiters_.clear();
    take_packed();
    const bool full = open_.bytes >= segment_bytes || open_.to - open_.from >= segment_entries;
    if (full || (writing_old_page_ && writing_bytes_ > 0)) close_segment();
    plan_trim();
}

void BatchLog::take_packed() {
    for (const PackedSegment& packed : store_.take_packed()) {
        if (!has_segment(packed.from)) continue;
        Segment segment = index_.take(*index_.starting_at(packed.from));
        segment.was_left_unpacked = !packed.bytes;
        if (packed.bytes) {
            segment.bytes = *packed.bytes;
            segment.form.is_packed = true;
            set_passing_note(note_name(segment), to_note(segment));
        }
        index_.add(std::move(segment));
    }
}

void BatchLog::close_segment() {
    // The summary is written only after its entries are safe, so it never lists what a power cut took.
    set_note(note_name(open_), to_note(open_));
    if (!closed_) expiry_.save();
    const LogPosition end = open_.to;
    index_.add(std::exchange(open_, {end, end}));
}

void BatchLog::tick(Instant now, UtcTime utc, std::optional<Duration> error) {
    if (reading() && !hangs()) ++ticks_in_read_;
    if (closed_) return;
    // Rows that an earlier start dated ahead would hide the times of all that shared their segment.
    if (!today_ && open_.date() > utc) close_segment();
    if (!today_) date_unlisted(utc);
    today_ = utc + error.value_or(0us);
    expiry_.tick(now, utc, error, index_, newest_time());
    expiry_.on_held(holdings_);
    misdating_.tick(now, utc, error);
    if (!damage_.empty()) {
        damage_.remove(holdings_);
        if (damage_.empty()) save_damage();
        give_up_damage([this](const wire::Damage& find) { return is_past_retention(find.times.to); });
    }
    counters_.stored_bytes = size().bytes;
    if (writing_since_) return;
    plan_trim();
    // A pack needs a write to go with.
    if (size().to_pack > 0 && (awaits_packing() || !has_room())) expiry_.save();
    // Peers send nothing to a disk that is slow or has failed, so it has to find out by itself that it is well again.
    // After the first slow sync, controllers need to know at once whether that was only a stall.
    const bool is_bad = health(now) != wire::DiskHealth::good;
    const bool is_due =
        now - last_write_ended_ >= probe_period || (is_bad && !error_ && write_before_took_ <= slow_sync);
    const bool in_doubt = is_bad || least_sync_time(now) > 0us;
    if (in_doubt && is_due && next_.bytes.empty()) next_.bytes = blank_record();
}

void BatchLog::learn(const wire::Misdated& news) {
    if (!closed_) misdating_.add(news);
}

void BatchLog::inherit(const wire::Trimmed& theirs, const wire::TimeSpan& doubt) {
    if (!closed_) expiry_.inherit(theirs, doubt);
}

void BatchLog::give_up_damage(const std::function<bool(const wire::Damage&)>& is_hopeless) {
    const wire::Damage hopeless = closed_ ? wire::Damage{} : damage_.take(is_hopeless);
    if (hopeless.batches.empty()) return;
    expiry_.forgo(hopeless.batches, hopeless.times.to);
    save_damage();
}

void BatchLog::save_damage() { set_note(damage_note, damage_.empty() ? Buffer{} : to_note(damage_.all())); }

LogSize BatchLog::size() const {
    LogSize size = index_.size();
    size.bytes += open_.bytes;
    return size;
}

bool BatchLog::has_room() const {
    return size().bytes - size().emptied + 2 * segment_bytes <= most_bytes_ && store_.has_room_to_spare();
}

bool BatchLog::awaits_packing() const {
    const bool has_pages = !old_pages_.empty() || (writing_old_page_ && writing());
    if (size().to_pack == 0 && !has_pages) return false;
    return is_crowded() || size().bytes + waiting_bytes() + (writing() ? writing_bytes_ : 0) >
                               most_bytes_ + most_bytes_ / overdraft_divisor;
}

std::size_t BatchLog::waiting_bytes() const {
    std::size_t bytes = next_.bytes.size();
    for (const Entry& page : old_pages_) bytes += page.bytes.size();
    return bytes;
}

void BatchLog::plan_trim() {
    if (closed_ || trim_.trim_to > trim_.trim_from) return;
    // What damage has emptied goes before any row, but only once its batches are back: a later read may find them.
    const bool is_cramped = size().bytes > most_bytes_ || store_.short_of_room();
    const Segment* emptied = is_cramped ? index_.last_emptied() : nullptr;
    if (emptied != nullptr && (damage_.overlaps(*emptied->times) || unlisted_.contains(emptied->from)))
        emptied = nullptr;
    const Segment* due = emptied != nullptr ? emptied : expiry_.due(index_, size().sure() > most_bytes_);
    const bool for_room = due == nullptr && store_.short_of_room();
    if (for_room) due = expiry_.due(index_, true);
    // After a torn write, the hole of a segment that was never listed would pass for damage. A full disk can't wait.
    if (due == nullptr || (!error_ && !has_saved(note_name(*due)))) return;
    if (for_room) ++counters_.trims_for_room;

    const Segment segment = index_.take(*due);
    holdings_.remove(segment.batches);
    unlisted_.erase(segment.from);
    trim_.trim_from = segment.from;
    trim_.trim_to = segment.to;
    next_notes_.erase(note_name(segment));
    // A torn write may trim without saving `untrimmed_from`, and the next start would take the hole for damage.
    // A start skips all that lies before a listed segment, so the last stays listed, empty, until its trim is synced.
    const Segment* last = index_.last_below(open_.to);
    const bool is_covered = last != nullptr && last->from > segment.from && has_saved(note_name(*last));
    trim_.notes[note_name(segment)] = is_covered ? Buffer{} : to_note(Segment{segment.from, segment.to});
    expiry_.on_trimmed(emptied != nullptr ? Segment{segment.from, segment.to} : segment, index_);
}

void BatchLog::read(const Extent& extent, std::optional<FlowId> flow, OnRead on_read) {
    reads_.push_back({extent, flow, std::move(on_read)});
    if (reads_.size() == 1) start_read();
}

bool BatchLog::hangs() const { return ticks_in_read_ > most_ticks_in_read; }

void BatchLog::start_read() {
    const Read& read = reads_.front();
    store_.read({read.extent.from, read.extent.to, read.flow});
}

void BatchLog::on_read(Instant now, const std::vector<StoreEntry>& entries) {
    const Read read = std::move(reads_.front());
    reads_.pop_front();
    ticks_in_read_ = 0;
    if (!reads_.empty()) start_read();

    std::vector<wire::Batch> batches;
    bool whole = read.flow || entries.size() == read.extent.to - read.extent.from;
    for (const StoreEntry& entry : entries) {
        if (!for_each_batch(entry.bytes, [&](const wire::Batch& batch) { batches.push_back(batch); })) whole = false;
    }
    if (!whole && read.extent.from == open_.from) close_segment();
    if (const Segment* segment = index_.starting_at(read.extent.from)) {
        // Only a read of all of a closed segment can tell which batches it has.
        if (!read.flow && read.extent.to == segment->to) {
            forget_unreadable(*segment, batches);
            recall_readable(*index_.starting_at(read.extent.from), batches);
            if (whole) unlisted_.erase(read.extent.from);
            if (!whole && !entries.empty()) {
                // Reads work, so the damage will keep it from being packed, and repair must not wait for that.
                Segment damaged = index_.take(*index_.starting_at(read.extent.from));
                damaged.was_left_unpacked = true;
                index_.add(std::move(damaged));
            }
        } else if (!whole) {
            return this->read(extent_of(*segment), {}, read.on_read);
        }
    }
    read.on_read(now, batches, whole);
}

// A read may have failed for only a moment, and no peer may have another copy.
void BatchLog::recall_readable(const Segment& listed, const std::vector<wire::Batch>& readable) {
    // What a start could not read is not known as damaged, since nothing had listed it.
    const auto is_found = [&](const wire::Batch& batch) {
        return !holdings_.contains(batch.id) && (damaged().contains(batch.id) || !listed.batches.contains(batch.id));
    };
    if (closed_ || std::ranges::none_of(readable, is_found)) return;

    Holdings found;
    Segment segment = listed;
    for (const wire::Batch& batch : readable) {
        if (!is_found(batch)) continue;
        found.add(batch.id);
        segment.add(batch.id, batch.times, std::max(date_of(batch), {listed.date()}));
    }
    holdings_.add(found);
    damage_.remove(found);
    save_damage();

    index_.take(listed);
    set_note(note_name(segment), to_note(segment));
    index_.add(std::move(segment));
}

// What this disk no longer claims, repair brings back.
void BatchLog::forget_unreadable(const Segment& listed, const std::vector<wire::Batch>& readable) {
    Holdings left;
    for (const wire::Batch& batch : readable) left.add(batch.id);
    Holdings lost = listed.batches;
    lost.remove(left);
    if (lost.empty()) return;

    ++counters_.torn_entries;
    holdings_.remove(lost);
    damage_.add({lost, listed.times.value_or(wire::TimeSpan{})});
    save_damage();

    Segment segment = index_.take(listed);
    segment.batches = std::move(left);
    set_note(note_name(segment), to_note(segment));
    index_.add(std::move(segment));
}

std::optional<BatchLog::Extent> BatchLog::newest_with(const Holdings& wanted, std::optional<UtcTime> no_later) const {
    const Segment* closed = index_.newest_with(wanted, no_later.value_or(UtcTime::max()));
    if (open_.batches.overlaps(wanted) && (closed == nullptr || open_.date() >= closed->date())) {
        return extent_of(open_);
    }
    return closed == nullptr ? std::nullopt : std::optional(extent_of(*closed));
}

wire::TimeSpan BatchLog::widened(wire::TimeSpan span) const {
    return {std::max(span.from, UtcTime::min() + most_uncertainty_) - most_uncertainty_, span.to};
}

wire::Damage BatchLog::damage() const {
    const auto& [batches, times] = damage_.all();
    return {batches, {times.from, times.to + most_uncertainty_}};
}

std::vector<BatchLog::Extent> BatchLog::suspects() const {
    std::vector<Extent> extents = damage_.empty() ? std::vector<Extent>{} : overlapping(damage().times);
    for (const LogPosition from : unlisted_) extents.push_back(extent_of(*index_.starting_at(from)));
    return extents;
}

bool BatchLog::damaged_in(const wire::TimeSpan& span) const { return damage_.overlaps(widened(span)); }

std::optional<BatchLog::Extent> BatchLog::last_below(std::optional<LogPosition> position) const {
    if (!position && open_.to > open_.from) return extent_of(open_);
    const Segment* segment = index_.last_below(position.value_or(open_.to));
    return segment == nullptr ? std::nullopt : std::optional(extent_of(*segment));
}

const Segment* BatchLog::segment_from(LogPosition position) const {
    if (const Segment* closed = index_.first_ending_after(position)) return closed;
    return open_.to > std::max(open_.from, position) ? &open_ : nullptr;
}

std::vector<BatchLog::Extent> BatchLog::overlapping(wire::TimeSpan span) const {
    span = widened(span);
    std::vector<Extent> extents;
    for (const Segment* segment : index_.overlapping(span)) extents.push_back(extent_of(*segment));
    if (open_.times && open_.times->overlaps(span)) extents.push_back(extent_of(open_));
    return extents;
}

std::optional<UtcTime> BatchLog::newest_time(UtcTime no_later) const {
    UtcTime newest;
    for (const Segment* segment : {&open_, index_.last_until(no_later)}) {
        if (segment == nullptr || segment->date() > no_later) continue;
        newest = std::max(newest, std::min(segment->latest(), segment->date()));
    }
    return newest == UtcTime{} ? std::nullopt : std::optional(newest);
}

Duration BatchLog::sync_time(Instant now) const {
    const Duration under_way = writing_since_ ? now - *writing_since_ : 0us;
    return under_way > slow_sync ? std::max(under_way, mean_write_) : mean_write_;
}

Duration BatchLog::least_sync_time(Instant now) const {
    // Flows must be marked within 2 s, so a stall that has lasted this long can't wait for a second sync.
    constexpr Duration longest_stall = 1600ms;
    // A time that is told must be kept fresh by probes, which would wear a sound disk.
    constexpr Duration sound_sync = 20ms;
    const Duration under_way = now - writing_since_.value_or(now);
    if (under_way > longest_stall) return under_way;
    const Duration least = std::min(last_write_took_, std::max(write_before_took_, under_way));
    return least > sound_sync ? least : 0us;
}

wire::DiskHealth BatchLog::health_as_keeper(Instant now) const {
    return writing_since_ && now - *writing_since_ > hung_sync ? wire::DiskHealth::failed : health(now);
}

wire::DiskHealth BatchLog::health(Instant now) const {
    if (error_) return wire::DiskHealth::failed;
    const bool slow = last_write_took_ > slow_sync || (writing_since_ && now - *writing_since_ > slow_sync);
    return slow ? wire::DiskHealth::slow : wire::DiskHealth::good;
}

}  // namespace punctual
