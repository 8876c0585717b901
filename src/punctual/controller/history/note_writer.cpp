#include "punctual/controller/history/note_writer.hpp"

#include <algorithm>

#include "punctual/controller/control_port.hpp"
#include "punctual/controller/history/plant_date.hpp"

namespace punctual::control {
namespace {

// Small enough not to hold up the readings that share a disk with it.
constexpr std::ptrdiff_t batch_rows = 1500;
constexpr Duration patience = 700ms;
// From the last rows that a dying controller gets written until its standby is in charge, with some slack.
constexpr Duration takeover = 1500ms;

}  // namespace

UtcTime NoteWriter::date(Instant at, Duration own_offset, Instant now, const GatewayLinks& gateways) {
    if (!has_gateways_time_ && idle() && aside_.empty()) offset_ = own_offset;
    follow_gateways(now, gateways);
    return UtcTime{at.time_since_epoch() + offset_};
}

void NoteWriter::follow_gateways(Instant now, const GatewayLinks& gateways) {
    const UtcTime assumed{now.time_since_epoch() + offset_};
    const std::optional<UtcTime> date = present_date(gateways, now, assumed);
    if (!date) return;
    const Duration step = *date - assumed;
    offset_ += step;
    if (std::exchange(has_gateways_time_, true)) return;
    for (auto* rows : {&changes_, &commands_, &unsent_commands_, &aside_}) {
        for (wire::HistoryRow& row : *rows) {
            row.at += step;
            if (row.kind == wire::RowKind::gateway) row.serial += static_cast<Serial>(step.count());
        }
    }
    for (auto& [what, span] : dropped_) span = {span.from + step, span.to + step};
}

void NoteWriter::add(wire::HistoryRow row) {
    if (row.kind == wire::RowKind::status) last_statuses_[row.flow] = row.serial;
    auto& commands = row.code == number(CommandOutcome::not_sent) ? unsent_commands_ : commands_;
    auto& rows = row.kind == wire::RowKind::command ? commands : changes_;
    rows.push_back(std::move(row));
    if (waiting() > capacity) drop_one();
}

void NoteWriter::drop_one() {
    for (auto* rows : {&unsent_commands_, &commands_, &changes_}) {
        if (rows->empty()) continue;
        const wire::HistoryRow& row = rows->front();
        const wire::TimeSpan times{row.at, row.at + row.uncertainty};
        wire::TimeSpan& span = dropped_.try_emplace({row.flow, row.kind}, times).first->second;
        span = span.joined(times);
        return rows->pop_front();
    }
}

void NoteWriter::fill_batch() {
    const auto has_room = [this] { return std::ssize(sent_.rows) < batch_rows; };
    const auto take = [&](std::deque<wire::HistoryRow>& rows) {
        for (; !rows.empty() && has_room(); rows.pop_front()) sent_.rows.push_back(std::move(rows.front()));
    };
    take(changes_);
    for (; !dropped_.empty() && has_room(); dropped_.erase(dropped_.begin())) {
        const auto& [what, span] = *dropped_.begin();
        sent_.rows.push_back({.flow = what.first,
                              .kind = wire::RowKind::dropped,
                              .at = span.from,
                              .uncertainty = span.to - span.from,
                              .code = number(what.second)});
    }
    take(commands_);
    take(unsent_commands_);
    ++sent_.batch;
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
    if (sent_.rows.empty()) std::for_each_n(changes_.begin(), std::min(std::ssize(changes_), batch_rows), list);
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
    follow_gateways(now, gateways);
    if (!has_gateways_time_) return;
    if (sent_.rows.empty()) fill_batch();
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
