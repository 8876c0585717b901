#include "punctual/page/loop_outages.hpp"

#include "punctual/scenario/flow_events.hpp"

namespace punctual::page {

std::vector<LoopOutage> loop_outages(const Board& board) {
    std::map<std::string, Spans> marks;
    const auto& flows = board.directory().flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (flows[i].loop.empty()) continue;
        const auto& changes = board.changes(i);
        for (auto change = changes.begin(); change != changes.end(); ++change) {
            const auto next = std::next(change);
            if (change->is_mark())
                marks[flows[i].loop].push_back({change->at, next == changes.end() ? end_of_time : next->at});
        }
    }
    const Span held{TrueTime{board.first_step() * board.step_length()},
                    TrueTime{(board.last_step() + 1) * board.step_length()}};
    std::vector<LoopOutage> outages;
    for (const auto& [loop, spans] : marks) {
        for (const Span span : joined(spans)) {
            if (!span.overlaps(held)) continue;
            outages.push_back({loop, span.from, span.until == end_of_time ? std::nullopt : std::optional{span.until}});
        }
    }
    return outages;
}

}  // namespace punctual::page
