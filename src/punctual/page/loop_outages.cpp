#include "punctual/page/loop_outages.hpp"

#include <set>
#include <utility>

namespace punctual::page {
namespace {

/// An unbroken run of a flow's marks.
struct Marked {
    Span span;
    bool first_known = false;
    bool closed = false;
};

std::vector<Marked> marks_of(const std::deque<report::Change>& changes, bool is_new) {
    std::vector<Marked> marks;
    bool lost = false;
    bool pending = true;
    for (const report::Change& change : changes) {
        // A flow that has just been added can't be lost before it has first been admitted.
        is_new = is_new && change.state != report::State::admitted;
        if (is_new) continue;
        const bool was_pending = std::exchange(pending, change.state == report::State::pending);
        // A flow that is pending again, as under a new controller, is not back.
        if (pending || change.is_mark() == lost) continue;
        lost = change.is_mark();
        if (lost) {
            marks.push_back({{change.at, end_of_time}, was_pending});
        } else {
            marks.back().span.until = change.at;
            marks.back().closed = change.state == report::State::closed;
        }
    }
    return marks;
}

/// The times for which a flow was in each loop.
std::map<std::string, Spans> memberships_of(const std::deque<Listing>& listings) {
    std::map<std::string, Spans> loops;
    for (std::size_t i = 0; i < listings.size(); ++i) {
        if (listings[i].entry.loop.empty()) continue;
        loops[listings[i].entry.loop].push_back(
            {listings[i].from, i + 1 < listings.size() ? listings[i + 1].from : end_of_time});
    }
    for (auto& [loop, spans] : loops) spans = joined(std::move(spans));
    return loops;
}

struct Losses {
    Spans spans;
    std::set<TrueTime> first_known;
    std::map<TrueTime, std::string> taken_out;

    void add(const std::string& flow, const Marked& mark, Span member) {
        if (!mark.span.overlaps(member)) return;
        const Span lost = spans.emplace_back(mark.span.within(member));
        if (mark.first_known && lost.from == mark.span.from) first_known.insert(lost.from);
        if (mark.closed || lost.until < mark.span.until) taken_out[lost.until] = flow;
    }
};

}  // namespace

std::vector<LoopOutage> loop_outages(const Board& board) {
    std::map<std::string, Losses> loops;
    const auto& flows = board.directory().flows;
    for (std::size_t i = 0; i < flows.size(); ++i) {
        for (const auto& [loop, spans] : memberships_of(board.listings(i))) {
            for (const Marked& mark : marks_of(board.changes(i), !board.listings(i).front().listed)) {
                for (const Span member : spans) loops[loop].add(flows[i].name, mark, member);
            }
        }
    }
    const Span held{TrueTime{board.first_step() * board.step_length()},
                    TrueTime{(board.last_step() + 1) * board.step_length()}};
    std::vector<LoopOutage> outages;
    for (auto& [loop, losses] : loops) {
        for (const Span span : joined(losses.spans)) {
            if (!span.overlaps(held)) continue;
            outages.push_back({loop, span.from, span.until == end_of_time ? std::nullopt : std::optional{span.until},
                               losses.taken_out[span.until], losses.first_known.contains(span.from)});
        }
    }
    return outages;
}

}  // namespace punctual::page
