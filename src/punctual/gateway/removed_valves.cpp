#include "punctual/gateway/removed_valves.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/wire/fail_safe_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {
namespace {

constexpr const char* removed_valves_note = "removed valves";
constexpr Duration removal_review_period = 1s;
/// A device that stays has mostly reported by then, and the peers have told what they have.
constexpr Duration time_to_report = 5s;

bool has_action_after(const wire::HistoryRow& receipt, const std::vector<wire::HistoryRow>& known) {
    return std::ranges::any_of(known, [&](const wire::HistoryRow& row) {
        return row.flow == receipt.flow && row.kind == wire::RowKind::fail_safe &&
               !wire::comes_after(receipt, row, 0us);
    });
}

}  // namespace

RemovedValves::RemovedValves(const Notes& notes, const Ports& ports)
    : ports_(ports),
      warnings_(find_note<std::vector<wire::HistoryRow>>(notes, removed_valves_note).value_or(decltype(warnings_){})) {}

void RemovedValves::on_peer(Instant now, const wire::RemovedValveRows& theirs) {
    const std::vector<wire::HistoryRow> known = ports_.valves.recall_removed(now).rows;
    for (const wire::HistoryRow& row : theirs.rows) {
        if (ports_.directory.find(row.flow) != nullptr) continue;
        const auto is_later_action = [&](const wire::HistoryRow& own) {
            return own.flow == row.flow && own.kind == row.kind && wire::supersedes(own, row);
        };
        if (row.kind == wire::RowKind::arrival ||
            (row.kind == wire::RowKind::fail_safe && std::ranges::none_of(known, is_later_action))) {
            ports_.valves.add(now, row);
        } else if (row.kind == wire::RowKind::dropped && std::ranges::count(warnings_, row) == 0) {
            warnings_.push_back(row);
            save();
        }
    }
}

void RemovedValves::tick(Instant now, bool can_store) {
    if (now < review_at_) return;
    review_at_ = now + removal_review_period;
    std::vector<wire::HistoryRow> known = ports_.valves.recall_removed(now).rows;
    if (can_store) {
        ports_.replicator.add(now, review(now, known), {});
    } else {
        warn_at_.clear();
    }
    known.insert(known.end(), warnings_.begin(), warnings_.end());
    if (!known.empty()) tell_peers({std::move(known)});
}

std::vector<wire::HistoryRow> RemovedValves::review(Instant now, const std::vector<wire::HistoryRow>& known) {
    // If such a valve returns, its later actions say nothing of that time.
    const auto is_listed = [this](FlowId valve) { return ports_.directory.find(valve) != nullptr; };
    const bool has_returned = std::erase_if(warnings_, [&](const auto& row) { return is_listed(row.flow); }) > 0;
    std::erase_if(warn_at_, [&](const auto& each) { return is_listed(each.first); });
    std::vector<wire::HistoryRow> rows;
    for (const wire::HistoryRow& receipt : known) {
        if (receipt.kind != wire::RowKind::arrival) continue;
        if (has_action_after(receipt, known)) {
            std::erase_if(warnings_, [&](const wire::HistoryRow& warning) {
                if (warning.flow == receipt.flow) rows.push_back(wire::withdrawal_of(warning));
                return warning.flow == receipt.flow;
            });
        } else if (std::ranges::count(warnings_, receipt.flow, &wire::HistoryRow::flow) == 0 &&
                   now >= warn_at_.try_emplace(receipt.flow, now + time_to_report).first->second) {
            // Its last commands may have had no receipt.
            const UtcTime removed = ports_.clock.utc(now - time_to_report);
            const Duration may_act_for = std::max(time_to_report, ports_.valves.last_watchdog(receipt.flow) + 1s);
            const auto [from, to] = std::minmax({receipt.at, removed + may_act_for});
            rows.push_back(wire::dropped_row(receipt.flow, wire::RowKind::fail_safe, {from, to}));
            rows.back().text = "removed";
            warnings_.push_back(rows.back());
        }
    }
    if (has_returned || !rows.empty()) save();
    return rows;
}

void RemovedValves::tell_peers(const wire::RemovedValveRows& known) {
    const std::uint32_t sum = checksum(encoded(known));
    for (const Ring::Member& peer : ports_.ring.others()) {
        if (!peer.link) continue;
        const Told told{*peer.link, peer.saved_lists, sum};
        if (std::exchange(told_[peer.address], told) != told) ports_.ring.send(peer, known);
    }
}

void RemovedValves::save() { ports_.log.set_passing_note(removed_valves_note, to_note(warnings_)); }

}  // namespace punctual
