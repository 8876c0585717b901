#include "punctual/controller/history/note_writer.hpp"

#include <algorithm>
#include <iterator>

namespace punctual::control {
namespace {

// Small enough not to hold up the readings that share a disk with it.
constexpr std::ptrdiff_t batch_rows = 1500;
constexpr Duration patience = 700ms;
// From the last rows that a dying controller gets written until its standby is in charge, with some slack.
constexpr Duration takeover = 1500ms;

}  // namespace

void NoteWriter::add(wire::HistoryRow row) {
    if (waiting_.size() == capacity) waiting_.pop_front();
    if (row.kind == wire::RowKind::status) last_statuses_[row.flow] = row.serial;
    waiting_.push_back(std::move(row));
}

Serial NoteWriter::last_status(FlowId flow) const {
    const auto found = last_statuses_.find(flow);
    return found != last_statuses_.end() ? found->second : 0;
}

std::vector<wire::WrittenStatus> NoteWriter::statuses_on_their_way() const {
    std::vector<wire::WrittenStatus> statuses;
    const auto list = [&](const wire::HistoryRow& row) {
        if (row.kind == wire::RowKind::status) statuses.push_back({row.flow, row.serial, row.code});
    };
    std::ranges::for_each(sent_.rows, list);
    if (sent_.rows.empty()) std::for_each_n(waiting_.begin(), std::min(std::ssize(waiting_), batch_rows), list);
    return statuses;
}

void NoteWriter::set_aside(wire::HistoryRow row) {
    while (!aside_.empty() && (aside_.size() == capacity || aside_.front().at < row.at - takeover)) aside_.pop_front();
    aside_.push_back(std::move(row));
}

void NoteWriter::take_over(UtcTime now) {
    for (wire::HistoryRow& row : aside_) {
        if (row.at >= now - takeover) add(std::move(row));
    }
    aside_.clear();
}

void NoteWriter::flush(Instant now, GatewayLinks& gateways) {
    const auto is_prompt = [&](LinkId link) {
        const GatewayLink* gateway = gateways.find(link);
        return gateway != nullptr && gateway->prompt(now);
    };
    if (idle() || (now < retry_at_ && (!sent_to_ || is_prompt(*sent_to_)))) return;
    const std::vector<LinkId> links = gateways.choose(now, 1);
    if (links.empty()) return;
    if (sent_.rows.empty()) {
        const auto end = waiting_.begin() + std::min(std::ssize(waiting_), batch_rows);
        sent_.rows.assign(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
        waiting_.erase(waiting_.begin(), end);
        ++sent_.batch;
    }
    gateways.send(links, sent_);
    sent_to_ = is_prompt(links.front()) ? std::optional(links.front()) : std::nullopt;
    retry_at_ = now + patience;
}

void NoteWriter::on_kept(const wire::NotesKept& kept) {
    if (kept.batch != sent_.batch) return;
    sent_.rows.clear();
    retry_at_ = long_ago;
}

}  // namespace punctual::control
