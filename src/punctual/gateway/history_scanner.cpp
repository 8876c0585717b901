#include "punctual/gateway/history_scanner.hpp"

#include <algorithm>

#include "punctual/wire/history_rows.hpp"

namespace punctual {
namespace {

/// A client has two at a time, one of them for the surroundings of late rows. Beyond this, its oldest was given up.
constexpr std::ptrdiff_t scans_of_a_client = 8;
/// Listing or skipping that many takes about as long as sending one.
constexpr int segments_at_a_time = 1024;
constexpr int rest_for_work = 3;
/// Work that seems to call for more was a pause of the whole process.
constexpr Duration longest_rest = 100ms;
/// A client waits five times as long.
constexpr int most_ticks_waited = 1s / beat_period;
/// The log's index by date finds the segments of a span that begins no earlier in little time.
constexpr Duration short_span = 1h;

bool has_nothing_new(const Segment& segment, const wire::ScanRequest& request) {
    Holdings fresh = segment.batches;
    fresh.remove(request.known);
    if (segment.latest() < request.again_from) fresh.remove(request.known_earlier);
    return fresh.empty();
}

/// Readings and receipts have batches to themselves, so a scan for other kinds need not read past the first.
bool is_of_arrivals(const wire::Batch& batch) {
    codec::Decoder decoder(batch.rows);
    return take_row(decoder).kind == wire::RowKind::arrival;
}

wire::ScanReply select_rows(const std::vector<wire::Batch>& batches, const wire::ScanRequest& request,
                            const Scope& scope, UtcTime last_date) {
    wire::ScanReply reply;
    const bool wants_arrivals = request.kinds.contains(number(wire::RowKind::arrival));
    Buffer rows;
    for (const wire::Batch& batch : batches) {
        if (request.known.contains(batch.id) || batch.times.from > last_date) continue;
        if (batch.times.to < request.again_from && request.known_earlier.contains(batch.id)) continue;
        reply.covered.add(batch.id);
        if (!wants_arrivals && is_of_arrivals(batch)) continue;
        rows.clear();
        for_each_row(batch, [&](const BatchRow& row) {
            const UtcTime at = row.at(batch);
            if (request.kinds.contains(number(row.kind)) && request.flows.contains(number(row.flow)) &&
                request.span.overlaps({at, at + row.uncertainty}) &&
                (row.kind == wire::RowKind::gateway || scope.has(row.flow)))
                put_row(rows, row);
        });
        if (!rows.empty()) encode(reply.batches, wire::Batch{batch.id, batch.times, rows});
    }
    return reply;
}

}  // namespace

bool HistoryScanner::ask(LinkId link, const wire::ScanRequest& request) {
    if (!request.flows.well_formed() || !request.kinds.well_formed() || !request.known.well_formed() ||
        !request.known_earlier.well_formed())
        return false;
    const Key key{link, request.scan};
    scans_[key].request = request;
    if (std::ranges::count(waiting_, key) == 0) waiting_.push_back(key);
    const auto first = scans_.lower_bound({link, 0});
    if (std::distance(first, scans_.upper_bound({link, UINT64_MAX})) > scans_of_a_client) {
        std::erase(waiting_, first->first);
        scans_.erase(first);
    }
    return true;
}

void HistoryScanner::tick(Instant now) {
    const auto is_gone = [&](const Key& key) {
        const Clients::Client* client = clients_.find(key.first);
        return client == nullptr || !client->refusal.empty();
    };
    std::erase_if(waiting_, is_gone);
    std::erase_if(scans_, [&](const auto& scan) { return is_gone(scan.first); });
    if (!log_.hangs()) {
        for (const Key& key : waiting_) {
            if (reading_since_ && key == waiting_.front()) continue;
            if (Scan& scan = scans_.at(key); ++scan.ticks_waited > most_ticks_waited)
                send(key, scan, {.reached = wire::within_range(UtcTime::min())});
        }
        return;
    }
    // Each starts anew with its next request.
    while (!waiting_.empty()) {
        const Key key = waiting_.front();
        Scan& scan = scans_.at(key);
        scan = {.request = scan.request, .listed_at = clock_.utc(now)};
        answer(key, scan, {});
    }
}

Instant HistoryScanner::next_wakeup() const {
    if (worked_at_) return *worked_at_ + 1us;
    return waiting_.empty() || reading_since_ ? never : rests_until_;
}

void HistoryScanner::on_wakeup(Instant now) {
    if (now < next_wakeup()) return;
    if (const auto began = std::exchange(worked_at_, std::nullopt)) {
        const Duration rest = rest_for_work * (now - *began) - std::exchange(read_took_, 0us);
        rests_until_ = now + std::clamp<Duration>(rest, 1us, longest_rest);
        return;
    }
    work_on(now, Key(waiting_.front()), scans_.at(waiting_.front()));
}

void HistoryScanner::work_on(Instant now, const Key& key, Scan& scan) {
    scan.held.remove(log_.damaged());
    if (scan.unread.empty() && !scan.is_listing && !scan.only_round) begin_round(now, scan);
    list_some(now, scan);
    for (int skipped = 0; !scan.is_listing && !scan.unread.empty() && skipped < segments_at_a_time; ++skipped) {
        const Unread next = scan.unread.extract(scan.unread.begin()).mapped();
        const Segment* segment = log_.segment_from(next.segment);
        if (segment == nullptr || segment->from != next.segment || has_nothing_new(*segment, scan.request)) continue;
        reading_since_ = now;
        return log_.read(next.extent, std::nullopt, [this, key, next](Instant at, const auto& batches, bool whole) {
            on_read(at, key, next, batches, whole);
        });
    }
    worked_at_ = now;
    if (!scan.is_listing && scan.unread.empty()) list_some(now, scan);
    if (!scan.is_listing && scan.unread.empty()) answer(key, scan, {});
}

void HistoryScanner::begin_round(Instant now, Scan& scan) {
    scan.is_listing = true;
    Holdings gained = scan.listed_to > 0 ? log_.holdings() : Holdings{};
    gained.remove(std::exchange(scan.held, log_.holdings()));
    for (LogPosition position = scan.listed_to; !gained.empty();) {
        const Segment* segment = log_.segment_from(position);
        if (segment == nullptr) break;
        gained.remove(segment->batches);
        position = segment->to;
    }
    // Batches that have become readable again are back in segments that were listed before.
    if (!gained.empty()) scan.listed_to = 0;
    if (scan.listed_to > 0 || scan.request.span.from < clock_.utc(now) - short_span) return;
    scan.listed_to = log_.end();
    for (const BatchLog::Extent& extent : log_.overlapping(scan.request.span))
        scan.listed_to = std::min(scan.listed_to, extent.from);
}

void HistoryScanner::list_some(Instant now, Scan& scan) {
    if (!scan.is_listing && (!scan.only_round || scan.has_listed_last)) return;
    wire::TimeSpan span = log_.widened(scan.request.span);
    if (scan.only_round) {
        span.to = std::min(span.to, scan.only_round->date);
        scan.has_listed_last |= scan.unread.empty();
    }
    scan.is_listing = true;
    for (int listed = 0; listed < segments_at_a_time; ++listed) {
        const Segment* segment = log_.segment_from(scan.listed_to);
        // The last segment keeps growing, so a round that is under way lists it only once more.
        if (segment == nullptr || (scan.only_round && !scan.has_listed_last && segment->to == log_.end())) {
            scan.is_listing = false;
            if (scan.only_round) return;
            scan.listed_at = clock_.utc(now);
            if (!scan.request.follows) scan.only_round = {scan.listed_to, std::max(scan.listed_at, scan.latest_listed)};
            scan.standing = {};
            return qualify(scan);
        }
        const BatchLog::Extent extent{std::max(segment->from, scan.listed_to), segment->to};
        if (segment->times && segment->times->overlaps(span)) {
            scan.unread.emplace(segment->times->from, Unread{extent, segment->from});
            scan.latest_listed = std::max(scan.latest_listed, segment->latest());
        }
        scan.listed_to = segment->to;
    }
}

void HistoryScanner::on_read(Instant now, const Key& key, const Unread& read, const std::vector<wire::Batch>& batches,
                             bool whole) {
    read_took_ = now - std::exchange(reading_since_, std::nullopt).value();
    worked_at_ = now;
    const Clients::Client* client = clients_.find(key.first);
    const auto found = scans_.find(key);
    // A scan that has been started anew has listed nothing yet.
    if (client == nullptr || !client->refusal.empty() || found == scans_.end() || found->second.listed_to == 0) return;
    Scan& scan = found->second;
    // The log takes note of damage only in a read from a segment's start.
    if (!whole && read.extent.from > read.segment)
        scan.unread.emplace(scan.request.span.from, Unread{{read.segment, read.extent.to}, read.segment});
    scan.held.remove(log_.damaged());
    const bool is_added = scan.only_round && read.extent.from >= scan.only_round->position;
    const UtcTime last_date = is_added ? scan.only_round->date : UtcTime::max();
    list_some(now, scan);
    answer(key, scan, select_rows(batches, scan.request, client->scope, last_date));
}

void HistoryScanner::qualify(Scan& scan) const {
    stores_.qualify(scan.request.awaited, scan.request.kind, scan.standing);
}

void HistoryScanner::send(const Key& key, Scan& scan, wire::ScanReply reply) {
    scan.ticks_waited = 0;
    reply.scan = key.second;
    reply.listed_at = scan.listed_at;
    reply.standing = scan.standing;
    outlet_.send(key.first, reply);
}

void HistoryScanner::answer(const Key& key, Scan& scan, wire::ScanReply reply) {
    std::erase(waiting_, key);
    qualify(scan);
    if (!scan.unread.empty()) reply.reached = scan.unread.begin()->first;
    if (scan.is_listing) reply.reached = wire::within_range(UtcTime::min());
    const bool has_ended = !reply.reached && !scan.request.follows;
    send(key, scan, std::move(reply));
    if (has_ended) scans_.erase(key);
}

}  // namespace punctual
