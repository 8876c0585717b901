#include "punctual/controller/history/stored_rows.hpp"

#include <algorithm>

#include "punctual/controller/status.hpp"

namespace punctual::control {

NumberSet valves_of(const Directory& directory) {
    NumberSet valves;
    for (const FlowEntry& flow : directory.flows) {
        if (flow.spec.direction == Direction::down) valves.add(number(flow.spec.id));
    }
    for (const RemovedFlow& flow : directory.past.flows) {
        if (flow.owner && flow.owner->direction == Direction::down) valves.add(number(flow.id));
    }
    return valves;
}

std::vector<HistoryRow> commands_among(std::vector<HistoryRow> rows, UtcTime from, UtcTime to, UtcTime settled) {
    const auto has = [&](RowKind kind) { return std::ranges::count(rows, kind, &HistoryRow::kind) > 0; };
    auto stand_in = std::ranges::find(rows, RowKind::carried, &HistoryRow::kind);
    if (stand_in == rows.end())
        stand_in = std::ranges::find_if(
            rows, [&](const HistoryRow& row) { return row.kind == RowKind::arrival && row.at < settled; });
    if (stand_in != rows.end() && !has(RowKind::command)) {
        if (stand_in->kind == RowKind::arrival) stand_in->text.clear();
        stand_in->code = number(has(RowKind::arrival) ? CommandOutcome::confirmed : CommandOutcome::unknown);
        stand_in->kind = RowKind::command;
    }
    std::erase_if(rows, [&](const HistoryRow& row) {
        return row.kind != RowKind::command || row.at + row.uncertainty < from || row.at >= to;
    });
    return rows;
}

bool is_needless_silence(const HistoryRow& change, const HistoryRow& before) {
    return change.uncertainty > 0us && before.code != number(FlowState::admitted);
}

UtcTime date_passed_by(const HistoryRow& change) {
    if (change.kind != RowKind::status && change.kind != RowKind::gateway) return UtcTime::min();
    const UtcTime date{Duration(std::min(change.serial, Serial{codec::max_ticks}))};
    return date - 1s > change.at ? date : UtcTime::min();
}

}  // namespace punctual::control
