#include "punctual/migration/exit_dating.hpp"

#include "punctual/controller/history/plant_date.hpp"

namespace punctual::control {

void ExitDating::beat() {
    if (around_.awaiting_rows.empty() || around_.undated_exits.empty() || around_.now < next_dating_) return;
    next_dating_ = never;
    const auto exit = *around_.undated_exits.begin();
    const HistoryQuery query{.flow = exit.second.flow, .from_serial = exit.second.serial, .limit = 1};
    history_.start(around_.now, query, [this, exit](const History& answer) {
        const auto& [controller, bound] = exit;
        next_dating_ = around_.now + std::exchange(dating_wait_, 2 * dating_wait_);
        const std::optional<Duration> error = dates_differ_by(around_.gateways, around_.now);
        const bool has_it = !answer.rows.empty() && answer.rows.front().serial == bound.serial;
        if (!error || (!has_it && !answer.gaps.empty())) return;
        around_.undated_exits.erase(controller);
        if (answer.rows.empty()) return;
        const UtcTime latest = answer.rows.front().at + answer.rows.front().uncertainty + bound.period + *error;
        flows_.on_exit_dated(controller, latest);
    });
}

}  // namespace punctual::control
