#include "punctual/controller/history/disk_evidence.hpp"

#include "punctual/controller/delivery/reading_flow.hpp"

namespace punctual::control {
namespace {

// The rest of the reader's capacity is the application's.
constexpr std::size_t most_under_way = 4;

}  // namespace

void DiskEvidence::beat() {
    exit_dating_.beat();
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
