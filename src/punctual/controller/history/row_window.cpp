#include "punctual/controller/history/row_window.hpp"

#include <algorithm>

#include "punctual/controller/history/stored_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {
namespace {

bool is_misdated(const HistoryRow& row) { return !RowWindow::distant_dates(row).empty(); }

bool is_far(const HistoryRow& one, const HistoryRow& other) { return abs(one.at - other.at) > RowWindow::reach; }

/// A page may be of many flows, so the reason names the flow.
HistoryGap named_gap(const HistoryRow& dropped, const Directory& lists) {
    HistoryGap gap = gap_of(dropped);
    const auto flow = std::ranges::find(lists.flows, dropped.flow, [](const FlowEntry& each) { return each.spec.id; });
    if (flow != lists.flows.end()) gap.reason = flow->name + ": " + gap.reason;
    return gap;
}

}  // namespace

RowWindow::Rows& RowWindow::Flow::rows_of(RowKind kind) {
    if (kind == RowKind::arrival || kind == RowKind::command || kind == RowKind::carried) return messages;
    return kind == RowKind::status ? statuses : others;
}

bool RowWindow::Place::operator>(const Place& other) const {
    if (at != other.at) return at > other.at;
    const auto key = [](const HistoryRow& row) {
        return std::tie(row.flow, row.serial, row.at, row.text, row.uncertainty);
    };
    return key(held->second.row) > key(other.held->second.row);
}

bool RowWindow::is_asked_for(const HistoryRow& row) const {
    return row.at + row.uncertainty >= scan_.from && row.at < scan_.to;
}

std::vector<wire::TimeSpan> RowWindow::distant_dates(const HistoryRow& row) {
    // A copy may be a little off the date that this row gives for it.
    constexpr Duration near = reach - 2s;
    const bool is_dated_by_gateway = row.kind == RowKind::arrival || row.kind == RowKind::fail_safe;
    if (!is_dated_by_gateway || (row.text.empty() && row.uncertainty <= near)) return {};
    std::vector<wire::TimeSpan> dates;
    if (row.kind == RowKind::arrival && !row.text.empty()) {
        for (const wire::TimeSpan& date : wire::dates_of(row)) dates.push_back({date.from, date.to - row.uncertainty});
    }
    // An uncertainty that comes of clocks has the gateway's own in its middle, and the others at its ends.
    for (const UtcTime date : {row.at + row.uncertainty / 2, row.at + row.uncertainty}) dates.push_back({date, date});
    std::erase_if(dates,
                  [&](const wire::TimeSpan& date) { return date.from >= row.at - near && date.to <= row.at + near; });
    return dates;
}

bool RowWindow::gives_way(const HistoryRow& row, const HistoryRow& other) const {
    return is_misdated(row) && !is_misdated(other) && is_far(row, other) && is_asked_for(other);
}

bool RowWindow::ignores(const HistoryRow& row, const HistoryRow& other, const Rows& rows) const {
    if (!is_misdated(other)) return false;
    const auto [first, last] = rows.equal_range(row.serial);
    return (is_far(row, other) && !is_misdated(row)) ||
           std::any_of(first, last, [&](const auto& third) { return gives_way(other, third.second.row); });
}

void RowWindow::add(HistoryRow row, Standing standing) {
    // A cursor goes by rows' own times alone.
    const UtcTime at = scan_.follows ? row.at : std::max(row.at, date_passed_by(row));
    add_at(at, std::move(row), standing);
}

void RowWindow::add_at(UtcTime at, HistoryRow row, Standing standing) {
    if (!is_asked_for(row)) standing = Standing::other;
    if (number(row.flow) >= flows_.size()) flows_.resize(number(row.flow) + 1);
    Flow& flow = flows_[number(row.flow)];
    if (row.kind == RowKind::status) flow.admissions.reset();
    Rows& rows = flow.rows_of(row.kind);
    const Serial serial = row.serial;
    coming_.push({at, &flow, rows.emplace_hint(rows.end(), serial, Held{std::move(row), standing})});
}

std::vector<HistoryRow> RowWindow::given_beside(const HistoryRow& row) {
    if (number(row.flow) >= flows_.size()) return {};
    std::vector<HistoryRow> given;
    for (auto [each, last] = flows_[number(row.flow)].rows_of(row.kind).equal_range(row.serial); each != last; ++each) {
        if (each->second.standing == Standing::given) given.push_back(each->second.row);
    }
    return given;
}

void RowWindow::take(UtcTime until, UtcTime settled, HistoryPage& page) {
    const auto give_commands = [&](UtcTime before) {
        while (!commands_.empty() && commands_.begin()->first < before)
            page.rows.push_back(std::move(commands_.extract(commands_.begin()).mapped()));
    };
    for (; !coming_.empty() && coming_.top().at < until; coming_.pop()) {
        const Place& place = passed_.emplace_back(coming_.top());
        if (place.held->second.standing != Standing::due) continue;
        give_commands(place.at);
        give(place, settled, page);
        place.held->second.standing = Standing::given;
    }
    // A cursor counts a command as given once any row of its group is.
    give_commands(scan_.follows ? UtcTime::max() : until);
    for (; !passed_.empty() && passed_.front().at + reach < until; passed_.pop_front()) forget(passed_.front());
}

void RowWindow::forget(const Place& place) {
    Flow& flow = *place.flow;
    if (const RowKind kind = place.held->second.row.kind; kind != RowKind::status) {
        flow.rows_of(kind).erase(place.held);
    } else if (auto other = std::exchange(flow.old_status, place.held)) {
        if ((*other)->first > place.held->first) std::swap(other, flow.old_status);
        flow.statuses.erase(*other);
        flow.admissions.reset();
    }
}

void RowWindow::give(const Place& place, UtcTime settled, HistoryPage& page) {
    const HistoryRow& row = place.held->second.row;
    const auto wants = [&](RowKind kind) {
        return scan_.kind ? *scan_.kind == kind : kind == RowKind::command || kind == RowKind::fail_safe;
    };
    Rows& rows = place.flow->rows_of(row.kind);
    const bool is_message = &rows == &place.flow->messages;
    if (is_message && !valves_.contains(number(row.flow))) {
        if (row.kind == RowKind::arrival && scan_.kind.value_or(RowKind::arrival) == RowKind::arrival)
            give_reading(place, page);
        return;
    }
    if (is_message && wants(RowKind::command)) return give_command(place, settled);
    const auto [first, last] = rows.equal_range(row.serial);
    if (row.kind == RowKind::dropped && wants(RowKind{row.code})) {
        const HistoryRow withdrawal = wire::withdrawal_of(row);
        if (std::none_of(first, last, [&](const auto& other) { return other.second.row == withdrawal; }))
            add_gap(page.gaps, named_gap(row, lists_));
    }
    if (!wants(row.kind)) return;

    // A valve repeats its receipts, and no two commands share a serial.
    for (auto each = first; each != last; ++each) {
        const auto& [other, standing] = each->second;
        if (ignores(row, other, rows)) continue;
        if ((standing == Standing::given && (is_message || wire::is_copy(row, other))) || gives_way(row, other)) return;
        // Two gateways' words on one silence can share a serial, and differ in their uncertainty.
        if (standing == Standing::given && row.kind == RowKind::status && is_needless_silence(row, other)) return;
    }
    if (row.kind == RowKind::status && first != rows.begin() && is_needless_silence(row, std::prev(first)->second.row))
        return;
    HistoryRow& given = page.rows.emplace_back(row);
    if (is_message || row.kind == RowKind::fail_safe) {
        given.code = 0;
        given.text.clear();
    }
}

void RowWindow::give_reading(const Place& place, HistoryPage& page) {
    Flow& flow = *place.flow;
    const HistoryRow& row = place.held->second.row;
    std::uint8_t code = row.code;
    auto first = place.held;
    while (first != flow.messages.begin() && std::prev(first)->first == row.serial) --first;
    for (auto each = first; each != flow.messages.end() && each->first == row.serial; ++each) {
        const auto& [copy, standing] = each->second;
        if (each == place.held || !wire::is_copy(row, copy)) continue;
        code |= copy.code;
        if (ignores(row, copy, flow.messages)) continue;
        if (standing == Standing::given || gives_way(row, copy)) return;
    }
    if (!flow.admissions) {
        flow.admissions.emplace();
        for (const auto& [serial, change] : flow.statuses) flow.admissions->add(change.row);
    }
    HistoryRow& reading = page.rows.emplace_back(row);
    reading.code = code;
    reading.text.clear();
    flow.admissions->mark(reading);
}

void RowWindow::give_command(const Place& place, UtcTime settled) {
    const HistoryRow& row = place.held->second.row;
    wire::HistoryRows merged;
    bool group_is_given = false;
    bool row_is_given = false;
    for (auto [each, last] = place.flow->messages.equal_range(row.serial); each != last; ++each) {
        const auto& [other, standing] = each->second;
        if (ignores(row, other, place.flow->messages)) continue;
        if (gives_way(row, other)) return;
        add_once(merged, other);
        group_is_given |= standing == Standing::given;
        row_is_given |= standing == Standing::given && wire::is_copy(row, other);
    }
    using enum GivenCommands::Source;
    const bool has_own_row = std::ranges::count(merged[row.serial], RowKind::command, &HistoryRow::kind) > 0;
    const std::vector<HistoryRow> commands =
        commands_among(std::move(merged[row.serial]), scan_.from, scan_.to, settled);
    if (commands.empty()) return;
    const HistoryRow& first = commands.front();
    const auto source = !has_own_row ? stand_in : is_far(row, first) ? distant_row : own_row;
    if (!group_is_given && given_commands_.add(first, source)) commands_.emplace(first.at, first);
    // Two controllers may have chosen one serial.
    if (row.kind == RowKind::command && !row_is_given && !wire::is_copy(row, first)) commands_.emplace(row.at, row);
}

}  // namespace punctual::control
