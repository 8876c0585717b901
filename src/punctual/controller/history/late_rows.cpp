#include "punctual/controller/history/late_rows.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

/// The rows of so long share one window.
constexpr Duration judged_together = 10s;

std::vector<wire::TimeSpan> without_overlaps(std::vector<wire::TimeSpan> spans) {
    std::ranges::sort(spans);
    std::vector<wire::TimeSpan> apart;
    for (const wire::TimeSpan& span : spans) {
        if (apart.empty() || !apart.back().overlaps(span)) apart.push_back(span);
        apart.back() = apart.back().joined(span);
    }
    return apart;
}

}  // namespace

LateRows::LateRows(const Lent& lent, std::vector<HistoryRow> rows, HistoryCursor cursor, wire::ScanRequest request)
    : lent_(lent), rows_(std::move(rows)), cursor_(std::move(cursor)), request_(std::move(request)) {
    std::ranges::stable_sort(rows_, {}, &HistoryRow::at);
}

void LateRows::start_next_rows() {
    const std::size_t first = next_row_;
    request_.flows = {};
    for (; next_row_ < rows_.size() && rows_[next_row_].at < rows_[first].at + judged_together; ++next_row_) {
        const HistoryRow& row = rows_[next_row_];
        request_.flows.add(number(row.flow));
        std::vector<wire::TimeSpan> dates = RowWindow::distant_dates(row);
        dates.push_back({row.at, row.at});
        for (const wire::TimeSpan& date : dates)
            spans_.push_back({date.from - RowWindow::look_back, date.to + RowWindow::reach});
    }
    spans_ = without_overlaps(std::move(spans_));
    window_.emplace(lent_.scan, lent_.directory, lent_.valves);
    using enum RowWindow::Standing;
    for (std::size_t i = 0; i < rows_.size(); ++i) {
        const auto holds = [&](const wire::TimeSpan& span) { return span.overlaps({rows_[i].at, rows_[i].at}); };
        if (std::ranges::any_of(spans_, holds)) window_->add(rows_[i], i < first ? given : i < next_row_ ? due : other);
    }
}

void LateRows::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    if (!fetch_ || !window_ || reply.scan != fetch_->id()) return;
    for (const wire::Batch& batch : fetch_->on_reply(now, from, reply)) {
        for_each_row(batch, [&](const BatchRow& row) {
            using enum RowWindow::Standing;
            window_->add(row.whole(batch), cursor_.has_passed(batch.id, row.at(batch)) ? given : other);
        });
    }
}

std::optional<HistoryPage> LateRows::advance(Instant now) {
    while (true) {
        if (fetch_) {
            fetch_->ask(now);
            const auto progress = fetch_->progress(now);
            if (!progress || progress->reached != UtcTime::max()) return std::nullopt;
            if (!progress->listed_at && lent_.scan.follows) return std::nullopt;
            fetch_.reset();
        } else if (!spans_.empty()) {
            request_.scan = ++lent_.last_scan_id;
            request_.span = request_.awaited = spans_.back();
            spans_.pop_back();
            fetch_.emplace(lent_.gateways, lent_.directory, request_);
        } else if (window_) {
            window_->take(UtcTime::max(), UtcTime::max(), page_);
            window_.reset();
        } else if (next_row_ < rows_.size()) {
            start_next_rows();
        } else {
            return std::move(page_);
        }
    }
}

}  // namespace punctual::control
