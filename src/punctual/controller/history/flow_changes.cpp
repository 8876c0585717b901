#include "punctual/controller/history/flow_changes.hpp"

#include "punctual/controller/status.hpp"
#include "punctual/wire/fail_safe_rows.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {

void FlowChanges::take(wire::HistoryReply& reply) {
    for (HistoryRow& change : reply.changes) {
        if (change.kind == RowKind::dropped) {
            add_gap(gaps_, gap_of(change));
        } else {
            add(std::move(change));
        }
    }
    too_many_ = too_many_ || reply.too_many_changes;
}

void FlowChanges::add(HistoryRow change) { add_once(changes_, std::move(change)); }

void Admissions::add(const HistoryRow& change) {
    // After the clocks have been set back, the later change holds from its own date.
    admitted_from_.erase(admitted_from_.lower_bound(change.at), admitted_from_.end());
    admitted_from_[change.at] = change.code == number(FlowState::admitted);
}

void Admissions::mark(HistoryRow& reading) const {
    auto first = admitted_from_.upper_bound(reading.at);
    if (first != admitted_from_.begin()) --first;
    // No reader looks further back, so an older mark must not overrule the gateway.
    const UtcTime oldest = (reading.code & wire::heard_admitted) != 0 ? reading.at - wire::mark_memory : UtcTime::min();
    const bool admitted = (reading.code & wire::heard_unadmitted) == 0 &&
                          std::all_of(first, admitted_from_.upper_bound(reading.at + reading.uncertainty),
                                      [&](const auto& stretch) { return stretch.second || stretch.first < oldest; });
    reading.code = number(admitted ? FlowState::admitted : FlowState::degraded);
}

void FlowChanges::mark(std::vector<HistoryRow>& readings) const {
    Admissions admissions;
    for (const auto& [serial, change] : changes_) admissions.add(change);
    for (HistoryRow& reading : readings) admissions.mark(reading);
}

void FlowChanges::interleave(History& answer, const HistoryQuery& query, const HistoryRow* next,
                             Duration deadline) const {
    std::vector<const HistoryRow*> actions;
    for (const auto& [id, action] : changes_) {
        // Dates need not rise with the serials, so they choose the answer only if the action has no exact serial.
        const auto is_past = [&, &action = action, serial = wire::dividing_serial(action)](const HistoryRow& row) {
            return serial ? row.serial >= *serial : wire::comes_after(row, action, deadline);
        };
        const bool is_of_earlier_answer =
            query.from_serial > 0 && (answer.rows.empty() || is_past(answer.rows.front()));
        if (is_of_earlier_answer || (next != nullptr && !is_past(*next))) continue;
        if (action.at + action.uncertainty >= query.from && action.at < query.to) actions.push_back(&action);
    }
    std::ranges::stable_sort(actions, {}, &HistoryRow::at);

    // Only the rows that the valve obeyed are in order of time: a controller that has been replaced may go on sending.
    const std::vector<HistoryRow> commands = std::exchange(answer.rows, {});
    std::vector<std::vector<HistoryRow>::const_iterator> obeyed;
    for (auto row = commands.begin(); row != commands.end(); ++row) {
        if (row->kind == RowKind::arrival || row->code == number(CommandOutcome::confirmed)) obeyed.push_back(row);
    }
    auto rest = commands.begin();
    for (const HistoryRow* action : actions) {
        const auto is_later = [&](const HistoryRow& row) { return wire::comes_after(row, *action, deadline); };
        const auto obeyed_later = std::ranges::partition_point(obeyed, [&](auto row) { return !is_later(*row); });
        const auto earliest = obeyed_later == obeyed.begin() ? rest : std::max(rest, obeyed_later[-1] + 1);
        const auto place = std::find_if(earliest, commands.end(), is_later);
        answer.rows.insert(answer.rows.end(), std::exchange(rest, place), place);
        answer.rows.emplace_back(*action).text.clear();
        answer.rows.back().serial = place == commands.begin() ? 0 : place[-1].serial;
    }
    answer.rows.insert(answer.rows.end(), rest, commands.end());
}

}  // namespace punctual::control
