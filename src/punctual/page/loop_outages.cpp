#include "punctual/page/loop_outages.hpp"

#include <set>

#include "punctual/scenario/flow_events.hpp"

namespace punctual::page {

std::vector<LoopOutage> loop_outages(const Board& board) {
    std::map<std::string, Spans> marks;
    std::set<std::pair<std::string, TrueTime>> closings;
    const auto& flows = board.directory().flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        if (flows[i].loop.empty()) continue;
        Spans& spans = marks[flows[i].loop];
        bool lost = false;
        for (const report::Change& change : board.changes(i)) {
            // A flow that is pending again, as under a new controller, is not back.
            if (change.state == report::State::pending || change.is_mark() == lost) continue;
            lost = change.is_mark();
            if (lost) {
                spans.push_back({change.at, end_of_time});
            } else {
                spans.back().until = change.at;
                if (change.state == report::State::closed) closings.emplace(flows[i].loop, change.at);
            }
        }
    }
    const Span held{TrueTime{board.first_step() * board.step_length()},
                    TrueTime{(board.last_step() + 1) * board.step_length()}};
    std::vector<LoopOutage> outages;
    for (const auto& [loop, spans] : marks) {
        for (const Span span : joined(spans)) {
            if (!span.overlaps(held)) continue;
            outages.push_back({loop, span.from, span.until == end_of_time ? std::nullopt : std::optional{span.until},
                               closings.contains({loop, span.until})});
        }
    }
    return outages;
}

}  // namespace punctual::page
