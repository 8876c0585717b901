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
/// A follower gets a page at least this often, so that its cursor moves while no row comes.
constexpr Duration longest_quiet = 1min;

HistoryScan within_range(HistoryScan scan) {
    scan.from = wire::within_range(scan.after ? scan.after->from : scan.from);
    scan.to = wire::within_range(scan.to);
    return scan;
}

wire::TimeSpan times_of(const std::vector<HistoryRow>& rows) {
    const auto [first, last] = std::ranges::minmax_element(rows, {}, &HistoryRow::at);
    return {first->at, last->at};
}

}  // namespace

HistoryFeed::HistoryFeed(GatewayLinks& gateways, const Directory& directory, std::uint64_t& last_scan_id,
                         HistoryScan scan, std::function<void(HistoryPage)> take)
    : scan_(within_range(std::move(scan))), take_(std::move(take)), lent_{gateways, directory,       scan_,
                                                                          valves_,  given_commands_, last_scan_id} {
    follow_lists();
    start_from(scan_.after.value_or(HistoryCursor{}));
    given_ahead_ = resumed_.commands_ahead;
    for (const auto& [valve, ids] : resumed_.fail_safes) {
        given_fail_safes_[valve].ids.add(ids);
        given_fail_safes_[valve].latest = ids;
    }
}

void HistoryFeed::start_from(HistoryCursor cursor) {
    must_start_anew_ = false;
    resumed_ = std::move(cursor);
    last_page_until_ = until_ = wire::within_range(resumed_.until);
    fetch_ = std::make_unique<BatchScan>(lent_.gateways, lent_.directory, first_request(++lent_.last_scan_id));
    window_ = std::make_unique<RowWindow>(scan_, lent_.directory, valves_, given_commands_);
    ahead_ = resumed_.ahead;
    unbegun_ = {};
    misdated_.clear();
    aside_.clear();
    move_to(until_);
}

// The gateways have filtered what a follower has in hand by the old choice, and by what its credential then allowed.
void HistoryFeed::follow_lists() {
    if (std::exchange(lists_version_, lent_.directory.version) == lent_.directory.version) return;
    valves_ = valves_of(lent_.directory);
    if (scan_.choose_flows) scan_.flows = scan_.choose_flows(lent_.directory);
    must_start_anew_ = scan_.follows && until_ < scan_.to;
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
    for (const auto& [until, batches] : resumed_.unfinished) request.known_earlier.remove(batches);
    request.again_from = until_ - RowWindow::look_back;
    return request;
}

void HistoryFeed::on_reply(Instant now, const GatewayLink& from, const wire::ScanReply& reply) {
    if (has_ended_) return;
    follow_lists();
    if (late_) late_->on_reply(now, from, reply);
    if (distant_) distant_->on_reply(now, from, reply);
    if (reply.scan == fetch_->id()) {
        for (const wire::Batch& batch : fetch_->on_reply(now, from, reply)) take_in(now, batch, reply.listed_at);
    }
    poll(now);
}

void HistoryFeed::take_in(Instant now, const wire::Batch& batch, UtcTime listed_at) {
    if (ahead_.contains(batch.id)) return;
    Aside taken{.id = batch.id, .came_at = now};
    for_each_row(batch, [&](const BatchRow& stored) {
        if (scan_.flows && !scan_.flows->contains(number(stored.flow))) return;
        HistoryRow row = stored.whole(batch);
        if (!resumed_.has_passed(batch.id, row.at)) return taken.rows.push_back(std::move(row));
        // The window may forget it before a late row of its group is judged.
        if (row.kind == RowKind::command && window_->is_asked_for(row))
            given_commands_.add(row, GivenCommands::Source::own_row);
        window_->add(std::move(row), RowWindow::Standing::given);
    });
    if (taken.rows.empty()) return;
    const wire::TimeSpan times = times_of(taken.rows);
    taken.is_ahead = scan_.follows && times.to > listed_at + RowWindow::look_back;
    if (times.from < until_ || taken.is_ahead) return aside_.push_back(std::move(taken));
    if (scan_.follows) unbegun_.add(batch.id, times);
    for (HistoryRow& row : taken.rows) {
        const bool is_new = scan_.follows && row.at + RowWindow::look_back > listed_at;
        add_due(std::move(row), is_new ? now + holding_time : now);
    }
}

void HistoryFeed::add_due(HistoryRow row, Instant ready_at) {
    if (!RowWindow::distant_dates(row).empty() && window_->is_asked_for(row))
        misdated_.emplace(row.at, Misdated{row, ready_at});
    window_->add(std::move(row), RowWindow::Standing::due);
}

void HistoryFeed::poll(Instant now) {
    if (has_ended_) return;
    follow_lists();
    const bool has_read_distant = distant_ && distant_->advance(now);
    if (has_read_distant) distant_.reset();
    if (must_start_anew_ && !is_busy()) {
        start_from(cursor());
    } else if (has_read_distant) {
        move_on(now);
    }
    std::size_t late_rows = 0;
    for (const Aside& batch : aside_) late_rows += batch.rows.size();
    if (!is_busy() && late_rows < most_late_rows) fetch_->ask(now);
    if (!is_busy()) move_on(now);
    if (!is_busy()) start_late_rows(now);
    if (auto page = late_ ? late_->advance(now) : std::nullopt) {
        late_.reset();
        hand_over(std::move(*page));
    }
    has_ended_ = until_ >= (scan_.follows ? scan_.to : UtcTime::max()) && !is_busy() && aside_.empty();
    if (has_ended_) hand_over({.is_last = true});
}

void HistoryFeed::move_on(Instant now) {
    std::optional<BatchScan::Progress> progress = fetch_->progress(now);
    if (!progress) return;
    UtcTime until = progress->reached == UtcTime::max() ? UtcTime::max() : progress->reached - RowWindow::reach;
    UtcTime settled = UtcTime::max();
    if (scan_.follows) {
        until = progress->listed_at ? std::min({until, *progress->listed_at - holding_time, scan_.to}) : until_;
    } else if (progress->listed_at) {
        settled = *progress->listed_at - writing_time;
    }
    const bool is_set_back = scan_.follows && progress->reached == UtcTime::max() && progress->listed_at &&
                             *progress->listed_at + RowWindow::look_back < until_;
    const bool meets_misdated = !misdated_.empty() && (is_set_back || misdated_.begin()->first < until);
    move_to(std::max(until_, meets_misdated ? std::min(until, misdated_.begin()->first) : until));
    HistoryPage page;
    if (is_set_back && !meets_misdated) {
        // All that is in hand goes out, and the scan goes on from the new time.
        window_->take(UtcTime::max(), settled, page);
        unbegun_.pass(UtcTime::max());
        HistoryCursor reached = cursor();
        ahead_ = std::move(reached.batches);
        resumed_ = {.unfinished = std::move(reached.unfinished)};
        for (const auto& [their_until, batches] : resumed_.unfinished) ahead_.remove(batches);
        move_to(*progress->listed_at - holding_time);
    }
    window_->take(until_, settled, page);
    const bool has_news = reasons_of(gaps_) != reasons_of(progress->gaps) || !page.rows.empty() || !page.gaps.empty();
    gaps_ = std::move(progress->gaps);
    if (has_news || (scan_.follows && until_ - longest_quiet >= last_page_until_)) hand_over(std::move(page));
    if (meets_misdated) read_distant_dates(now);
}

void HistoryFeed::move_to(UtcTime until) {
    until_ = until;
    unbegun_.pass(until);
    fetch_->await_from(std::min(std::max(until, scan_.from), scan_.to - 1us));
}

// Rows beyond `reach` are left for later, since one that is given out before them may have left the window by then.
void HistoryFeed::read_distant_dates(Instant now) {
    const UtcTime last = misdated_.begin()->first + RowWindow::reach;
    wire::ScanRequest request = request_for_kinds();
    std::vector<wire::TimeSpan> spans;
    std::multimap<std::pair<FlowId, Serial>, UtcTime> groups;
    for (; !misdated_.empty(); misdated_.erase(misdated_.begin())) {
        const auto& [row, ready_at] = misdated_.begin()->second;
        if (row.at >= last || now < ready_at) break;
        request.flows.add(number(row.flow));
        groups.emplace(std::pair(row.flow, row.serial), row.at);
        for (const wire::TimeSpan& date : RowWindow::distant_dates(row))
            spans.push_back({date.from - RowWindow::reach, date.to + RowWindow::reach});
    }
    if (groups.empty()) return;
    const auto take = [this, groups = std::move(groups), before = cursor()](const BatchId& batch,
                                                                            const HistoryRow& row) {
        using enum RowWindow::Standing;
        if (row.kind == RowKind::status) return;
        for (auto [group, end] = groups.equal_range({row.flow, row.serial}); group != end; ++group) {
            if (abs(row.at - group->second) > RowWindow::reach)
                window_->add_at(group->second, row, before.has_passed(batch, row.at) ? given : other);
        }
    };
    distant_.emplace(lent_, std::move(request), std::move(spans), take).advance(now);
}

void HistoryFeed::start_late_rows(Instant now) {
    const auto must_wait = [&](const Aside& batch) { return scan_.follows && now < batch.came_at + holding_time; };
    if (std::ranges::all_of(aside_, must_wait)) return;
    HistoryCursor before = cursor();
    wire::ScanRequest request = request_for_kinds();
    std::vector<HistoryRow> given;
    for (const Aside& batch : aside_) {
        for (const HistoryRow& row : batch.rows)
            std::ranges::move(window_->given_beside(row), std::back_inserter(given));
    }
    std::vector<HistoryRow> rows;
    for (const Aside& batch : aside_) {
        if (must_wait(batch)) continue;
        const std::size_t rows_before = rows.size();
        unbegun_.begin(batch.id);
        if (batch.is_ahead) ahead_.add(batch.id);
        for (const HistoryRow& row : batch.rows) {
            if (!batch.is_ahead && row.at >= until_) {
                add_due(row, now);
                continue;
            }
            rows.push_back(row);
            if (row.at + RowWindow::look_back >= until_ && row.at - RowWindow::look_back <= until_)
                window_->add(row, RowWindow::Standing::given);
        }
        // A row that is not late may be the one that a late row gives way to, so its batch is read again.
        if (rows.size() - rows_before == batch.rows.size()) {
            request.known.add(batch.id);
        } else if (scan_.follows) {
            unbegun_.add(batch.id, times_of(batch.rows));
        }
    }
    unbegun_.pass(until_);
    std::erase_if(aside_, std::not_fn(must_wait));
    late_.emplace(lent_, std::move(rows), std::move(given), std::move(before), std::move(request));
}

HistoryCursor HistoryFeed::cursor() const {
    Holdings aside;
    for (const Aside& batch : aside_) aside.add(batch.id);
    Holdings taken_up = fetch_->known();
    taken_up.remove(aside);

    HistoryCursor cursor{scan_.from, until_, taken_up, ahead_};
    unbegun_.remove_from(cursor.batches);
    cursor.batches.add(resumed_.batches);
    cursor.batches.add(ahead_);
    cursor.batches.remove(aside);
    cursor.unfinished = resumed_.unfinished;
    for (auto& [until, batches] : cursor.unfinished) batches.remove(taken_up);
    cursor.unfinished.push_back({until_, unbegun_.unfinished_among(cursor.batches)});
    std::erase_if(cursor.unfinished, [](const HistoryCursor::Unfinished& some) { return some.batches.empty(); });
    for (const auto& [valve, given] : given_fail_safes_) cursor.fail_safes.push_back({valve, given.latest});
    cursor.commands_ahead = given_ahead_;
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

void HistoryFeed::give_commands_once(std::vector<HistoryRow>& rows) {
    const auto of_valve = [this](FlowId valve) {
        return std::ranges::find(given_ahead_, valve, &HistoryCursor::CommandsAhead::valve);
    };
    std::erase_if(rows, [&](const HistoryRow& row) {
        const auto given = row.kind == RowKind::command ? of_valve(row.flow) : given_ahead_.end();
        return given != given_ahead_.end() && given->serials.contains(row.serial);
    });
    for (const HistoryRow& row : rows) {
        // A receipt that stands in for a command may leave its date in doubt.
        const UtcTime latest = row.at + row.uncertainty;
        if (row.kind != RowKind::command || latest - RowWindow::reach <= until_) continue;
        if (of_valve(row.flow) == given_ahead_.end()) given_ahead_.push_back({row.flow, row.at});
        HistoryCursor::CommandsAhead& given = *of_valve(row.flow);
        given.serials.add(row.serial);
        given.last = std::max(given.last, latest);
    }
    std::erase_if(given_ahead_, [this](const auto& given) { return given.last + RowWindow::look_back < until_; });
}

void HistoryFeed::hand_over(HistoryPage page) {
    if (scan_.follows) give_commands_once(page.rows);
    std::erase_if(page.rows, std::bind_front(&HistoryFeed::is_repeated_fail_safe, this));
    page.cursor = cursor();
    last_page_until_ = until_;
    page.gaps.insert(page.gaps.begin(), gaps_.begin(), gaps_.end());
    page.incomplete = reasons_of(page.gaps);
    calls_.emplace_back([take = take_, page = std::move(page)]() mutable { take(std::move(page)); });
}

}  // namespace punctual::control
