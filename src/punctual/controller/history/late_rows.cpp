#include "punctual/controller/history/late_rows.hpp"

#include <algorithm>

namespace punctual::control {
namespace {

/// The rows of so long share one window.
constexpr Duration judged_together = 10s;

}  // namespace

LateRows::LateRows(const ScanParts& lent, std::vector<HistoryRow> rows, std::vector<HistoryRow> given,
                   HistoryCursor cursor, wire::ScanRequest request)
    : lent_(lent),
      rows_(std::move(rows)),
      given_(std::move(given)),
      cursor_(std::move(cursor)),
      request_(std::move(request)) {
    std::ranges::stable_sort(rows_, {}, &HistoryRow::at);
}

void LateRows::start_next_rows() {
    const std::size_t first = next_row_;
    request_.flows = {};
    std::vector<wire::TimeSpan> spans;
    for (; next_row_ < rows_.size() && rows_[next_row_].at < rows_[first].at + judged_together; ++next_row_) {
        const HistoryRow& row = rows_[next_row_];
        request_.flows.add(number(row.flow));
        std::vector<wire::TimeSpan> dates = RowWindow::distant_dates(row);
        dates.push_back({row.at, row.at});
        for (const wire::TimeSpan& date : dates)
            spans.push_back({date.from - RowWindow::look_back, date.to + RowWindow::reach});
    }
    window_.emplace(lent_.scan, lent_.directory, lent_.valves, lent_.given_commands);
    using enum RowWindow::Standing;
    fetch_.emplace(lent_, request_, std::move(spans), [this](const BatchId& batch, HistoryRow row) {
        const RowWindow::Standing standing = cursor_.has_passed(batch, row.at) ? given : other;
        window_->add(std::move(row), standing);
    });
    for (const HistoryRow& row : given_) window_->add(row, given);
    for (std::size_t i = 0; i < rows_.size(); ++i) {
        const auto holds = [&](const wire::TimeSpan& span) { return span.overlaps({rows_[i].at, rows_[i].at}); };
        if (std::ranges::any_of(fetch_->spans(), holds))
            window_->add(rows_[i], i < first ? given : i < next_row_ ? due : other);
    }
}

void LateRows::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    if (fetch_) fetch_->on_reply(now, from, reply);
}

std::optional<HistoryPage> LateRows::advance(Instant now) {
    while (!fetch_ || fetch_->advance(now)) {
        if (window_) window_->take(UtcTime::max(), UtcTime::max(), page_);
        if (next_row_ == rows_.size()) return std::move(page_);
        start_next_rows();
    }
    return std::nullopt;
}

}  // namespace punctual::control
