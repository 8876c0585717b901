#include "punctual/gateway/history_search.hpp"

#include <algorithm>

#include "punctual/wire/audit_rows.hpp"

namespace punctual {
namespace {

constexpr std::size_t max_requests = 64;
constexpr std::size_t max_page_bytes = std::size_t{2} << 20;
// The archive's rows are all taken in one event of the gateway's loop.
constexpr std::uint32_t max_audit_page_rows = 2'000;
// Every page carries them all.
constexpr std::size_t max_changes = 10'000;

auto subject(const wire::HistoryRequest& request) {
    return std::tie(request.flow, request.kind, request.from, request.to, request.with_carried, request.with_changes);
}

/// The three rows of one command have different times, and the client needs all to tell which stands for it.
Duration margin(const wire::HistoryRequest& request) { return request.with_carried ? 5s : 0s; }

bool is_wanted(const wire::HistoryRequest& request, wire::RowKind kind) {
    return kind == request.kind ||
           (request.with_carried && (kind == wire::RowKind::carried || kind == wire::RowKind::arrival));
}

bool bears_on(const wire::HistoryRequest& request, wire::RowKind dropped) {
    if (dropped == wire::RowKind::dropped) return true;
    return dropped == request.kind || (dropped == wire::RowKind::fail_safe && dropped == request.with_changes);
}

wire::TimeSpan searched(const wire::HistoryRequest& request) {
    return {request.from - margin(request), request.to + margin(request) - 1us};
}

/// With the times of the changes that bear on the rows.
wire::TimeSpan read_for(const wire::HistoryRequest& request) {
    const wire::TimeSpan rows = searched(request);
    return request.with_changes == wire::RowKind::status ? wire::changes_bearing_on(rows) : rows;
}

}  // namespace

bool HistorySearch::ask(const wire::HistoryRequest& request) {
    if (requests_.size() == max_requests) return false;
    requests_.push_back(request);
    requests_.back().limit =
        std::clamp(request.limit, 1U, request.kind == wire::RowKind::audit ? max_audit_page_rows : max_page_rows);
    if (requests_.size() == 1) start();
    return true;
}

void HistorySearch::tick() {
    if (!requests_.empty() && log_.hangs()) finish();
}

void HistorySearch::start() {
    const wire::HistoryRequest& request = requests_.front();
    if (subject(request) != subject(surveyed_)) {
        survey_.clear();
        changes_.emplace();
        dropped_.clear();
    }
    surveyed_ = request;
    // What repair brings while the disk is being read may be missed, so a gap that closes meanwhile still counts.
    reply_ = {request.request};
    stores_.qualify(span(), request.kind, reply_);
    unread_ = log_.overlapping(read_for(request));
    std::reverse(unread_.begin(), unread_.end());
    listed_to_ = log_.end();
    if (request.flow == wire::audit_flow && request.kind == wire::RowKind::audit) {
        for (wire::HistoryRow& row : log_.audit_archive().find(span(), request.from_serial, request.limit + 1))
            add_to_page(std::move(row));
    }
    read_next();
}

bool HistorySearch::worth_reading(const BatchLog::Extent& extent) {
    const auto known = survey_.find(extent.from);
    if (known == survey_.end() || known->second.to != extent.to) return true;
    const auto& range = known->second.range;
    if (!range || range->second < requests_.front().from_serial) return false;
    if (rows_.size() < requests_.front().limit || range->first <= rows_.rbegin()->first) return true;
    reply_.more = true;
    return false;
}

void HistorySearch::read_next() {
    while (!unread_.empty() && !worth_reading(unread_.back())) unread_.pop_back();
    if (unread_.empty() || log_.hangs()) return finish();
    const BatchLog::Extent extent = unread_.back();
    unread_.pop_back();
    log_.read(extent, requests_.front().flow,
              [search = weak_from_this(), extent, answered = answered_](
                  Instant /*now*/, const std::vector<wire::Batch>& batches, bool whole) {
                  const auto alive = search.lock();
                  if (!alive || alive->answered_ != answered) return;
                  alive->take(extent, batches);
                  if (!whole) alive->on_short_read(extent);
                  alive->read_next();
              });
}

// The damage may be mended before this reply is finished, or may have been since the search began.
void HistorySearch::on_short_read(const BatchLog::Extent& extent) {
    survey_.erase(extent.from);
    stores_.qualify(span(), requests_.front().kind, reply_);
    if (listed_to_ == log_.end()) return;
    for (const BatchLog::Extent& later : log_.overlapping(read_for(requests_.front()))) {
        if (later.to > listed_to_) unread_.push_back(later);
    }
    listed_to_ = log_.end();
}

void HistorySearch::take(const BatchLog::Extent& extent, const std::vector<wire::Batch>& batches) {
    const wire::HistoryRequest& request = requests_.front();
    std::optional<std::pair<Serial, Serial>> range;
    for (const wire::Batch& batch : batches) {
        for_each_row(batch, [&](const BatchRow& row) {
            const UtcTime at = row.at(batch);
            if (row.flow != request.flow) return;
            const wire::TimeSpan times{at, at + row.uncertainty};
            if (row.kind == wire::RowKind::dropped && times.overlaps(span()) &&
                bears_on(request, wire::RowKind{row.code}))
                dropped_.emplace(at, row.whole(batch));
            if (row.kind == request.with_changes && times.overlaps(read_for(request))) take_change(row.whole(batch));
            if (!is_wanted(request, row.kind) || !times.overlaps(searched(request))) return;
            const auto [lowest, highest] = range.value_or(std::pair{row.serial, row.serial});
            range = {std::min(lowest, row.serial), std::max(highest, row.serial)};
            if (row.serial >= request.from_serial) add_to_page(row.whole(batch));
        });
    }
    survey_[extent.from] = {extent.to, range};
}

void HistorySearch::add_dropped_rows() {
    std::map<std::pair<std::uint8_t, std::string>, wire::HistoryRow> joined;
    for (const auto& [at, row] : dropped_) {
        // A withdrawal finds itself.
        const wire::HistoryRow withdrawal = wire::withdrawal_of(row);
        const auto [first, last] = dropped_.equal_range(at);
        if (std::any_of(first, last, [&](const auto& other) { return other.second == withdrawal; })) continue;
        wire::HistoryRow& all = joined.try_emplace({row.code, row.text}, row).first->second;
        all.uncertainty = std::max(all.uncertainty, at + row.uncertainty - all.at);
    }
    for (auto& [cause, all] : joined) reply_.changes.push_back(std::move(all));
}

void HistorySearch::add_to_page(wire::HistoryRow row) {
    add_once(rows_, std::move(row));
    if (rows_.size() <= requests_.front().limit) return;
    rows_.erase(std::prev(rows_.end()));
    reply_.more = true;
}

void HistorySearch::take_change(wire::HistoryRow change) {
    if (!changes_) return;
    if (change.kind == wire::RowKind::status) change.text.clear();
    add_once(*changes_, std::move(change));
    if (changes_->size() > max_changes) changes_.reset();
}

void HistorySearch::finish() {
    reply_.too_many_changes = !changes_;
    if (changes_) {
        for (const auto& [serial, change] : *changes_) reply_.changes.push_back(change);
    }
    add_dropped_rows();
    std::size_t bytes = 0;
    for (auto& [serial, alike] : rows_) {
        if (bytes > max_page_bytes) {
            reply_.more = true;
            break;
        }
        for (wire::HistoryRow& row : alike) {
            bytes += sizeof(row) + row.text.size();
            reply_.rows.push_back(std::move(row));
        }
    }
    stores_.qualify(span(), requests_.front().kind, reply_);
    on_reply_(std::exchange(reply_, {}));
    rows_.clear();
    requests_.pop_front();
    ++answered_;
    if (!requests_.empty()) start();
}

}  // namespace punctual
