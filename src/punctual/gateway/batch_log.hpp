#pragma once

#include <deque>
#include <functional>
#include <set>
#include <string>

#include "punctual/gateway/audit_archive.hpp"
#include "punctual/gateway/config.hpp"
#include "punctual/gateway/counters.hpp"
#include "punctual/gateway/damage_list.hpp"
#include "punctual/gateway/expiry.hpp"
#include "punctual/gateway/last_changes.hpp"
#include "punctual/gateway/misdating.hpp"
#include "punctual/gateway/segment_index.hpp"
#include "punctual/gateway/stored_format.hpp"

namespace punctual {

/// A gateway's disk as a set of batches. All that is appended during one sync shares the next.
class BatchLog final : public StoreHost {
public:
    /// Repair brings rows of up to this age as fast as it can. Their pages share a sync until it has so many bytes.
    static constexpr Duration recent = 10min;
    static constexpr std::size_t shared_page_bytes = std::size_t{896} << 10;

    /// Who is waiting for a batch to be synced.
    enum class Source : std::uint8_t { own, peer, repair };
    using OnSynced = std::function<void(Instant now, const BatchId& batch, Source source)>;
    /// Unless it was `whole`, another read may find more.
    using OnRead = std::function<void(Instant now, const std::vector<wire::Batch>& batches, bool whole)>;

    /// Enough to find a segment again, or to see that it has gone.
    struct Extent {
        LogPosition from = 0;
        LogPosition to = 0;
        UtcTime date;
        UtcTime birth;
        std::uint64_t bytes = 0;
    };

    /// Reads the disk's index. `found` gets the notes that were there.
    BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, Notes& found, OnSynced on_synced);

    /// The batch is dropped unanswered if 8 MiB are waiting already, or if the write fails.
    void append(const wire::Batch& batch, Source source);
    /// Appends what repair has brought, unless it would be trimmed at once. Returns those that it has declined.
    Holdings take_page(const wire::Page& page);
    /// Whether more pages would take it past its limits before the store has packed those that it has.
    [[nodiscard]] bool awaits_packing() const;
    /// Has the store hold room for an hour of these flows at their fastest.
    void reserve_room_for(const std::vector<FlowEntry>& flows);
    /// What waits is still written. Later batches and notes are dropped unanswered.
    void close() { closed_ = true; }
    [[nodiscard]] bool closed() const { return closed_ && !writing_since_; }
    [[nodiscard]] bool writing() const { return writing_since_.has_value(); }
    [[nodiscard]] bool reading() const { return !reads_.empty(); }
    /// A read has had no answer for seconds.
    [[nodiscard]] bool hangs() const;
    /// Goes with the next write, and is tried again until it is written.
    void set_note(const std::string& name, Buffer note);
    /// The same for a note that confirms nothing, and so is no `progress`.
    void set_passing_note(const std::string& name, Buffer note);
    /// See `StoreWrite`. It goes with the next write, but causes none.
    void set_witness(Buffer witness) { next_witness_ = std::move(witness); }
    [[nodiscard]] const Buffer& witness_at_start() const { return witness_at_start_; }
    /// Whether the last `set_note` of this name is known to be synced.
    [[nodiscard]] bool has_saved(const std::string& name) const;
    /// Starts a write if one is needed and none is under way. Call it at the end of each event.
    /// With fewer batches than `expected`, it waits a little for the others, until `next_wakeup`.
    void flush(Instant now, std::size_t expected = 1);
    [[nodiscard]] Instant next_wakeup() const { return writing_since_ ? never : gather_until_; }
    /// Trims what is past retention at the time of day `utc`, and tries a failed disk again. The `error` of that time
    /// is unknown until another clock has been heard.
    void tick(Instant now, UtcTime utc, std::optional<Duration> error = Duration{});
    void learn(const wire::Misdated& news);
    /// See `Expiry::inherit`.
    void inherit(const wire::Trimmed& theirs, const wire::TimeSpan& doubt);

    /// Reads are served in turn; each caller has one at a time. With a flow, batches without it may be left out.
    void read(const Extent& extent, std::optional<FlowId> flow, OnRead on_read);
    [[nodiscard]] std::optional<Extent> newest_with(const Holdings& wanted, std::optional<UtcTime> no_later) const;
    [[nodiscard]] std::vector<Extent> overlapping(wire::TimeSpan span) const;
    /// The last segment that starts below this position, or the last of all.
    [[nodiscard]] std::optional<Extent> last_below(std::optional<LogPosition> position) const;
    /// The segment with the entry at this position, or else the next. It may be the open one. Null at the log's end.
    [[nodiscard]] const Segment* segment_from(LogPosition position) const;
    /// Segments are listed by their rows' earliest times, so one that holds part of `span` overlaps this.
    [[nodiscard]] wire::TimeSpan widened(wire::TimeSpan span) const;

    void on_written(Instant now, const std::optional<std::string>& error) override;
    void on_read(Instant now, const std::vector<StoreEntry>& entries) override;

    /// Where the next entry goes.
    [[nodiscard]] LogPosition end() const { return open_.to; }
    /// Grows with every synced entry, and with every sync of notes. So a disk that has less has gone back.
    [[nodiscard]] std::uint64_t progress() const { return open_.to + note_syncs_; }
    /// What is synced.
    [[nodiscard]] const Holdings& holdings() const { return holdings_; }
    /// The batches that a read has found damaged, and that have not been fetched again.
    [[nodiscard]] const Holdings& damaged() const { return damage_.all().batches; }
    [[nodiscard]] bool damaged_in(const wire::TimeSpan& span) const;
    /// The same, with every time that their rows may touch.
    [[nodiscard]] wire::Damage damage() const;
    /// The damage that this picks counts as trimmed from now on.
    void give_up_damage(const std::function<bool(const wire::Damage&)>& is_hopeless);
    /// The segments in which another read may find more than the last did.
    [[nodiscard]] std::vector<Extent> suspects() const;
    [[nodiscard]] bool has_suspects() const { return !damage_.empty() || !unlisted_.empty(); }
    /// Whether the start found damage, and could not tell which batches it took.
    [[nodiscard]] bool flawed() const { return flawed_notes_ || !found_unlisted_.empty(); }
    /// Whether all of that was in entries, which a later read may find sound.
    [[nodiscard]] bool may_heal() const { return flawed() && !flawed_notes_; }
    /// The segments with such entries, until they have been read whole or are trimmed.
    [[nodiscard]] const std::set<LogPosition>& unlisted() const { return unlisted_; }
    /// Adds one of an earlier start's to those.
    void suspect(LogPosition segment);
    [[nodiscard]] bool has_segment(LogPosition from) const { return index_.starting_at(from) != nullptr; }
    /// Whether it found the last entry torn, as a power cut may leave it.
    [[nodiscard]] bool ended_torn() const { return ended_torn_; }
    [[nodiscard]] const Expiry& expiry() const { return expiry_; }
    [[nodiscard]] const Misdating& misdating() const { return misdating_; }
    [[nodiscard]] const LastChanges& last_changes() const { return last_changes_; }
    [[nodiscard]] const AuditArchive& audit_archive() const { return audit_archive_; }
    /// For an audit row that comes in no batch.
    void archive(const wire::HistoryRow& row) {
        if (!closed_) audit_archive_.add(row);
    }
    /// Whether rows of this time may have been trimmed.
    [[nodiscard]] bool is_past_retention(UtcTime time) const { return expiry_.is_past(expiry_.trimmed(), time); }
    [[nodiscard]] bool is_crowded() const { return !store_.has_room_to_spare(); }
    /// Whether what went for room or size may come back.
    [[nodiscard]] bool has_room() const;
    /// A time that the log has surely reached, by the segments that are dated no later than this.
    [[nodiscard]] std::optional<UtcTime> newest_time(UtcTime no_later = UtcTime::max()) const;
    /// The date of the last reading that was written before this start.
    [[nodiscard]] std::optional<UtcTime> last_date() const { return last_date_; }
    [[nodiscard]] std::size_t waiting_bytes() const;
    [[nodiscard]] wire::DiskHealth health(Instant now) const;
    /// The same, but a sync that has taken seconds counts as a failure, so that the copies are made elsewhere.
    [[nodiscard]] wire::DiskHealth health_as_keeper(Instant now) const;
    /// The mean of the last few syncs, or the age of one under way that has stalled.
    [[nodiscard]] Duration sync_time(Instant now) const;
    /// The shorter of the last two syncs. One that is under way counts once it raises that, or alone if it hangs.
    [[nodiscard]] Duration least_sync_time(Instant now) const;
    [[nodiscard]] const std::optional<std::string>& error() const { return error_; }

private:
    struct Waiter {
        BatchId batch;
        wire::TimeSpan times;
        UtcTime date;
        std::optional<UtcTime> birth;
        Source source = Source::own;
    };
    /// Batches that are to share an entry.
    struct Entry {
        Buffer bytes;
        std::vector<Waiter> waiters;
    };
    struct Read {
        Extent extent;
        std::optional<FlowId> flow;
        OnRead on_read;
    };

    BatchLog(Store& store, const Retention& retention, GatewayCounters& counters, StoreContents contents, Notes& found,
             OnSynced on_synced);

    void load_tail(LogPosition end);
    void date_unlisted(UtcTime today);
    void forget_emptied();
    void add_to(Entry& entry, const wire::Batch& batch, UtcTime date, std::optional<UtcTime> birth, Source source);
    void close_segment();
    void take_packed();
    [[nodiscard]] LogSize size() const;
    void plan_trim();
    void save_damage();
    void start_write(Instant now, StoreWrite write);
    void start_read();
    void recall_readable(const Segment& listed, const std::vector<wire::Batch>& readable);
    void forget_unreadable(const Segment& listed, const std::vector<wire::Batch>& readable);

    Store& store_;
    std::uint64_t most_bytes_;
    GatewayCounters& counters_;
    OnSynced on_synced_;

    SegmentIndex index_{store_.packs()};
    Segment open_;
    Holdings holdings_;
    DamageList damage_;
    bool flawed_notes_ = false;
    bool ended_torn_ = false;
    std::set<LogPosition> unlisted_;
    std::set<LogPosition>
        found_unlisted_;  ///< The segments with entries that this start could not read, and so not list.
    std::optional<UtcTime> last_date_;
    LogPosition emptied_to_ = 0;
    std::uint64_t reserve_ = 0;
    Duration most_uncertainty_ = 1s;  ///< No row's interval ends further after its batch's span.

    /// The trim that is due and the notes that go with it. After a failure it is written alone, to make room.
    StoreWrite trim_;
    Expiry expiry_;
    bool trim_alone_ = false;
    std::optional<UtcTime> today_;  ///< The latest that it may have been at the last tick.

    bool closed_ = false;
    Entry next_;
    Instant gather_until_ = never;  ///< Set while `next_` has batches.
    Notes next_notes_;
    Buffer witness_at_start_;
    Buffer next_witness_;
    std::uint64_t note_syncs_ = 0;
    Misdating misdating_;
    LastChanges last_changes_;
    AuditArchive audit_archive_;
    /// Each becomes a segment of its own, so that it is trimmed by its own date. They take turns with live batches.
    std::deque<Entry> old_pages_;
    bool writing_old_page_ = false;
    Notes writing_notes_;
    StoreWrite writing_trim_;
    std::size_t writing_bytes_ = 0;
    std::vector<Waiter> writing_waiters_;
    std::optional<Instant> writing_since_;
    Instant last_write_ended_;
    Duration last_write_took_{};
    Duration write_before_took_{};
    Duration mean_write_{};
    std::optional<std::string> error_;

    std::deque<Read> reads_;
    int ticks_in_read_ = 0;  ///< Not a time, since the process may have been paused.
};

}  // namespace punctual
