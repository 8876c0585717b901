#include "punctual/gateway/history_scanner.hpp"

#include <algorithm>

namespace punctual {
namespace {

/// A client has two at a time, one of them for the surroundings of late rows. Beyond this, its oldest was given up.
constexpr std::ptrdiff_t scans_of_a_client = 8;
/// Listing or skipping that many takes about as long as sending one.
constexpr int segments_at_a_time = 1024;
constexpr int rest_for_work = 3;
/// Work that seems to call for more was a pause of the whole process.
constexpr Duration longest_rest = 100ms;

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
                            const Scope& scope) {
    wire::ScanReply reply;
    const bool wants_arrivals = request.kinds.contains(number(wire::RowKind::arrival));
    Buffer rows;
    for (const wire::Batch& batch : batches) {
        if (request.known.contains(batch.id)) continue;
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
    if (!log_.hangs()) return;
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
    if (scan.unread.empty() || scan.is_listing) list_some(now, scan);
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
    if (!scan.is_listing && scan.unread.empty()) answer(key, scan, {});
}

void HistoryScanner::list_some(Instant now, Scan& scan) {
    const wire::TimeSpan span = log_.widened(scan.request.span);
    scan.is_listing = true;
    for (int listed = 0; listed < segments_at_a_time; ++listed) {
        const Segment* segment = log_.segment_from(scan.listed_to);
        if (segment == nullptr) {
            scan.is_listing = false;
            scan.listed_at = clock_.utc(now);
            scan.standing = {};
            return qualify(scan);
        }
        const BatchLog::Extent extent{std::max(segment->from, scan.listed_to), segment->to};
        if (segment->times && segment->times->overlaps(span))
            scan.unread.emplace(segment->times->from, Unread{extent, segment->from});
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
    answer(key, scan, select_rows(batches, scan.request, client->scope));
}

void HistoryScanner::qualify(Scan& scan) const {
    stores_.qualify(scan.request.awaited, scan.request.kind, scan.standing);
}

void HistoryScanner::answer(const Key& key, Scan& scan, wire::ScanReply reply) {
    std::erase(waiting_, key);
    qualify(scan);
    reply.scan = key.second;
    if (!scan.unread.empty()) reply.reached = scan.unread.begin()->first;
    reply.listed_at = scan.listed_at;
    reply.standing = scan.standing;
    outlet_.send(key.first, reply);
    if (!reply.reached && !scan.request.follows) scans_.erase(key);
}

}  // namespace punctual
