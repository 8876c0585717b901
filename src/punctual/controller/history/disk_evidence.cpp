#include "punctual/controller/history/disk_evidence.hpp"

#include "punctual/controller/delivery/reading_flow.hpp"
#include "punctual/controller/history/plant_date.hpp"

namespace punctual::control {
namespace {

// The rest of the reader's capacity is the application's.
constexpr std::size_t most_under_way = 4;

}  // namespace

void DiskEvidence::date_an_exit() {
    next_dating_ = never;
    const auto exit = *around_.undated_exits.begin();
    const HistoryQuery query{.flow = exit.second.flow, .from_serial = exit.second.serial, .limit = 1};
    history_.start(around_.now, query, [this, exit](const History& answer) {
        const auto& [controller, bound] = exit;
        next_dating_ = around_.now + std::exchange(dating_wait_, 2 * dating_wait_);
        const std::optional<Duration> error = dates_differ_by(around_.gateways, around_.now);
        const bool has_it = !answer.rows.empty() && answer.rows.front().serial == bound.serial;
        if (!error || (!has_it && !answer.incomplete.empty())) return;
        around_.undated_exits.erase(controller);
        if (answer.rows.empty()) return;
        const UtcTime latest = answer.rows.front().at + answer.rows.front().uncertainty + bound.period + *error;
        flows_.on_exit_dated(controller, latest);
    });
}

void DiskEvidence::beat() {
    if (!around_.awaiting_rows.empty() && !around_.undated_exits.empty() && around_.now >= next_dating_) date_an_exit();
    const auto sensor = [this](FlowId id) { return dynamic_cast<ReadingFlow*>(flows_.find(id)); };
    for (; under_way_ < most_under_way && !around_.awaiting_rows.empty(); around_.awaiting_rows.pop_front()) {
        ReadingFlow* asking = sensor(around_.awaiting_rows.front());
        const std::optional<HistoryQuery> query = asking != nullptr ? asking->rows_wanted() : std::nullopt;
        if (!query) continue;
        ++under_way_;
        history_.start(around_.now, *query, [this, sensor, id = query->flow](const History& answer) {
            --under_way_;
            if (ReadingFlow* found = sensor(id)) {
                found->on_rows(answer.rows);
                flows_.review(*found);
            }
        });
    }
}

}  // namespace punctual::control
