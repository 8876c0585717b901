#include "punctual/controller/history/span_fetch.hpp"

#include <algorithm>

namespace punctual::control {

SpanFetch::SpanFetch(const ScanParts& lent, wire::ScanRequest request, std::vector<wire::TimeSpan> spans, Take take)
    : lent_(lent), request_(std::move(request)), take_(std::move(take)) {
    std::ranges::sort(spans);
    for (const wire::TimeSpan& span : spans) {
        if (spans_.empty() || !spans_.back().overlaps(span)) spans_.push_back(span);
        spans_.back() = spans_.back().joined(span);
    }
}

void SpanFetch::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    if (!fetch_ || reply.scan != fetch_->id()) return;
    for (const wire::Batch& batch : fetch_->on_reply(now, from, reply))
        for_each_row(batch, [&](const BatchRow& row) { take_(batch.id, row.whole(batch)); });
}

bool SpanFetch::advance(Instant now) {
    while (fetch_ || !spans_.empty()) {
        if (!fetch_) {
            request_.scan = ++lent_.last_scan_id;
            request_.span = request_.awaited = spans_.back();
            spans_.pop_back();
            fetch_.emplace(lent_.gateways, lent_.directory, request_);
        }
        fetch_->ask(now);
        const auto progress = fetch_->progress(now);
        if (!progress || progress->reached != UtcTime::max()) return false;
        if (!progress->listed_at && lent_.scan.follows) return false;
        fetch_.reset();
    }
    return true;
}

}  // namespace punctual::control
