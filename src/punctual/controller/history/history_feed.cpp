#include "punctual/controller/history/history_feed.hpp"

#include <algorithm>

#include "punctual/controller/history/stored_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {
namespace {

/// A follower gives a row out only this long after its time. Its command's row, or its flow's mark, is stored by then.
constexpr Duration holding_time = writing_time + 1s;
/// With more late rows than this, it fetches no others until they are judged.
constexpr std::size_t most_late_rows = 100'000;

HistoryScan within_range(HistoryScan scan) {
    scan.from = wire::within_range(scan.after ? scan.after->from : scan.from);
    scan.to = wire::within_range(scan.to);
    return scan;
}

}  // namespace

HistoryFeed::HistoryFeed(GatewayLinks& gateways, const Directory& directory, std::uint64_t& last_scan_id,
                         HistoryScan scan, std::function<void(HistoryPage)> take)
    : scan_(within_range(std::move(scan))),
      take_(std::move(take)),
      lent_{gateways, directory, scan_, valves_, last_scan_id},
      resumed_(scan_.after.value_or(HistoryCursor{})),
      until_(wire::within_range(resumed_.until)),
      fetch_(gateways, directory, first_request(++last_scan_id)) {
    move_to(until_);
    for (const auto& [valve, ids] : resumed_.fail_safes) {
        given_fail_safes_[valve].ids.add(ids);
        given_fail_safes_[valve].latest = ids;
    }
}

wire::ScanRequest HistoryFeed::request_for_kinds() const {
    using enum RowKind;
    wire::ScanRequest request{.kind = scan_.kind.value_or(command)};
    const auto ask_for = [&](std::initializer_list<RowKind> kinds) {
        for (const RowKind kind : kinds) request.kinds.add(number(kind));
    };
    ask_for({scan_.kind.value_or(fail_safe), dropped});
    if (scan_.kind.value_or(arrival) == arrival) ask_for({arrival, status});
    if (scan_.kind.value_or(command) == command) ask_for({command, carried, arrival});
    return request;
}

wire::ScanRequest HistoryFeed::first_request(std::uint64_t id) const {
    wire::ScanRequest request = request_for_kinds();
    request.scan = id;
    request.follows = scan_.follows;
    if (scan_.flows) {
        request.flows = *scan_.flows;
    } else {
        request.flows.add({0, std::uint64_t{1} << 16});
    }
    request.span = {scan_.from - RowWindow::look_back, scan_.to + RowWindow::reach};
    request.awaited = {scan_.from, scan_.to - 1us};
    request.known = resumed_.ahead;
    request.known_earlier = resumed_.batches;
    request.again_from = until_ - RowWindow::look_back;
    return request;
}

void HistoryFeed::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    if (has_ended_) return;
    if (late_) late_->on_reply(now, from, reply);
    if (reply.scan == fetch_.id()) {
        for (const wire::Batch& batch : fetch_.on_reply(now, from, reply)) take_in(now, batch, reply.listed_at);
    }
    poll(now);
}

void HistoryFeed::take_in(Instant now, const wire::Batch& batch, UtcTime listed_at) {
    if (ahead_.contains(batch.id)) return;
    Aside taken{.id = batch.id, .came_at = now};
    bool is_late = false;
    for_each_row(batch, [&](const BatchRow& stored) {
        HistoryRow row = stored.whole(batch);
        if (resumed_.has_passed(batch.id, row.at)) return window_.add(std::move(row), RowWindow::Standing::given);
        is_late |= row.at < until_;
        taken.is_ahead |= scan_.follows && row.at > listed_at + RowWindow::look_back;
        if (!RowWindow::distant_dates(row).empty()) taken.wait_until = batch.times.to;
        taken.rows.push_back(std::move(row));
    });
    if (is_late || taken.is_ahead || taken.wait_until) return aside_.push_back(std::move(taken));
    if (scan_.follows && !taken.rows.empty())
        unbegun_.add(batch.id, std::ranges::min(taken.rows, {}, &HistoryRow::at).at);
    for (HistoryRow& row : taken.rows) window_.add(std::move(row), RowWindow::Standing::due);
}

void HistoryFeed::poll(Instant now) {
    if (has_ended_) return;
    if (std::exchange(valves_version_, lent_.directory.version) != lent_.directory.version)
        valves_ = valves_of(lent_.directory);
    std::size_t late_rows = 0;
    for (const Aside& batch : aside_) late_rows += is_passed(batch) ? batch.rows.size() : 0;
    if (!late_ && late_rows < most_late_rows) fetch_.ask(now);
    if (!late_) move_on(now);
    if (!late_) start_late_rows(now);
    if (auto page = late_ ? late_->advance(now) : std::nullopt) {
        late_.reset();
        hand_over(std::move(*page));
    }
    has_ended_ = until_ >= (scan_.follows ? scan_.to : UtcTime::max()) && !late_ &&
                 std::ranges::none_of(aside_, std::bind_front(&HistoryFeed::is_passed, this));
    if (has_ended_) hand_over({.is_last = true});
}

void HistoryFeed::move_on(Instant now) {
    const std::optional<BatchScan::Progress> progress = fetch_.progress(now);
    if (!progress) return;
    UtcTime until = progress->reached == UtcTime::max() ? UtcTime::max() : progress->reached - RowWindow::reach;
    UtcTime settled = UtcTime::max();
    if (scan_.follows) {
        until = progress->listed_at ? std::min({until, *progress->listed_at - holding_time, scan_.to}) : until_;
    } else if (progress->listed_at) {
        settled = *progress->listed_at - writing_time;
    }
    move_to(std::max(until_, until));
    HistoryPage page;
    if (scan_.follows && progress->reached == UtcTime::max() && progress->listed_at &&
        *progress->listed_at + RowWindow::look_back < until_) {
        // The clocks have been set back. All that is in hand goes out, and the scan goes on from the new time.
        window_.take(UtcTime::max(), settled, page);
        unbegun_.pass(UtcTime::max());
        ahead_ = cursor().batches;
        resumed_ = {};
        move_to(*progress->listed_at - holding_time);
    }
    window_.take(until_, settled, page);
    if (std::exchange(doubt_, progress->doubt) != progress->doubt || !page.rows.empty() || !page.incomplete.empty())
        hand_over(std::move(page));
}

void HistoryFeed::move_to(UtcTime until) {
    until_ = until;
    unbegun_.pass(until);
    fetch_.await_from(std::min(std::max(until, scan_.from), scan_.to - 1us));
}

void HistoryFeed::start_late_rows(Instant now) {
    const auto must_wait = [&](const Aside& batch) {
        return !is_passed(batch) || (scan_.follows && now < batch.came_at + holding_time);
    };
    if (std::ranges::all_of(aside_, must_wait)) return;
    HistoryCursor before = cursor();
    wire::ScanRequest request = request_for_kinds();
    std::vector<HistoryRow> rows;
    for (const Aside& batch : aside_) {
        if (must_wait(batch)) continue;
        const std::size_t rows_before = rows.size();
        unbegun_.begin(batch.id);
        if (batch.is_ahead) ahead_.add(batch.id);
        for (const HistoryRow& row : batch.rows) {
            using enum RowWindow::Standing;
            const bool is_late = batch.is_ahead || row.at < until_;
            if (is_late) rows.push_back(row);
            if (!is_late || (row.at + RowWindow::look_back >= until_ && row.at - RowWindow::look_back <= until_))
                window_.add(row, is_late ? given : due);
        }
        // A row that is not late may be the one that a late row gives way to, so its batch is read again.
        if (rows.size() - rows_before == batch.rows.size()) request.known.add(batch.id);
    }
    std::erase_if(aside_, std::not_fn(must_wait));
    late_.emplace(lent_, std::move(rows), std::move(before), std::move(request));
}

HistoryCursor HistoryFeed::cursor() const {
    HistoryCursor cursor{scan_.from, until_, fetch_.known(), ahead_};
    unbegun_.remove_from(cursor.batches);
    cursor.batches.add(resumed_.batches);
    cursor.batches.add(ahead_);
    Holdings aside;
    for (const Aside& batch : aside_) aside.add(batch.id);
    cursor.batches.remove(aside);
    for (const auto& [valve, given] : given_fail_safes_) cursor.fail_safes.push_back({valve, given.latest});
    return cursor;
}

bool HistoryFeed::is_repeated_fail_safe(const HistoryRow& row) {
    if (row.kind != RowKind::fail_safe) return false;
    auto& [ids, latest] = given_fail_safes_[row.flow];
    if (ids.contains(row.serial)) return true;
    ids.add(row.serial);
    latest = *std::ranges::upper_bound(ids.runs(), row.serial, {}, &NumberSet::Run::to);
    return false;
}

void HistoryFeed::hand_over(HistoryPage page) {
    std::erase_if(page.rows, std::bind_front(&HistoryFeed::is_repeated_fail_safe, this));
    page.cursor = cursor();
    if (!doubt_.empty()) page.incomplete = doubt_;
    calls_.emplace_back([take = take_, page = std::move(page)]() mutable { take(std::move(page)); });
}

}  // namespace punctual::control
