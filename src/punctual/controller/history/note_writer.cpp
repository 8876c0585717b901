#include "punctual/controller/history/note_writer.hpp"

#include <algorithm>

#include "punctual/controller/control_port.hpp"
#include "punctual/controller/history/plant_date.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {
namespace {

// Small enough not to hold up the readings that share a disk with it.
constexpr std::ptrdiff_t batch_rows = 1500;
// Changes and commands that were sent go without waiting for earlier batches, unless this much is unanswered.
constexpr std::size_t most_batches = 64;
constexpr std::ptrdiff_t most_rows = 2 * batch_rows;
// A full writer is then empty in about a second.
constexpr int last_batches_a_beat = 16;
constexpr Duration write_patience = 700ms;
// From the last rows that a dying controller gets written until its standby is in charge, with some slack.
constexpr Duration takeover = 1500ms;
// A controller may have yet to write what its standby saw this long before its last claims.
constexpr Duration lag = 500ms;
// A standby with no valve to take waits until its primary's promises have ended.
constexpr Duration longest_aside = 5s;

Serial as_serial(UtcTime date) { return static_cast<Serial>(std::max(date.time_since_epoch(), 0us).count()); }

bool has_room(const wire::Notes& batch) { return std::ssize(batch.rows) < batch_rows; }

void fill(wire::Notes& batch, std::deque<wire::HistoryRow>& rows) {
    for (; !rows.empty() && has_room(batch); rows.pop_front()) batch.rows.push_back(std::move(rows.front()));
}

void list_statuses(const std::vector<wire::HistoryRow>& rows, std::vector<wire::WrittenStatus>& statuses) {
    for (const wire::HistoryRow& row : rows) {
        if (row.kind == wire::RowKind::status) statuses.push_back({row.flow, row.serial, row.code});
    }
}

bool is_prompt(Instant now, GatewayLinks& gateways, LinkId link) {
    const GatewayLink* gateway = gateways.find(link);
    return gateway != nullptr && gateway->prompt(now);
}

}  // namespace

UtcTime NoteWriter::date(Instant at, Duration own_offset, Instant now, const GatewayLinks& gateways) {
    if (!has_gateways_time_ && idle() && aside_.empty()) offset_ = own_offset;
    follow_gateways(now, gateways);
    return UtcTime{at.time_since_epoch() + offset_};
}

Serial NoteWriter::serial_to_pass(Instant now) const {
    return last_change_ > as_serial(UtcTime{now.time_since_epoch() + offset_}) ? last_change_ : 0;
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
            if (row.kind == wire::RowKind::gateway) row.serial = std::max(as_serial(row.at), serial_to_pass(now) + 1);
        }
    }
    for (auto& [what, span] : dropped_) span = {span.from + step, span.to + step};
}

void NoteWriter::add(wire::HistoryRow row) {
    if (row.kind == wire::RowKind::status) last_statuses_[row.flow] = std::max(last_status(row.flow), row.serial);
    auto& commands = row.code == number(CommandOutcome::not_sent) ? unsent_commands_ : commands_;
    auto& rows = row.kind == wire::RowKind::command ? commands : changes_;
    rows.push_back(std::move(row));
    if (&rows == &commands_) commands_from_ = std::min(commands_from_, unsettled_from_);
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

NoteWriter::Sent NoteWriter::fill_batch() {
    wire::Notes batch{++last_batch_};
    fill(batch, changes_);
    for (; !dropped_.empty() && has_room(batch); dropped_.erase(dropped_.begin())) {
        const auto& [what, span] = *dropped_.begin();
        batch.rows.push_back(wire::dropped_row(what.first, what.second, span));
    }
    fill(batch, commands_);
    fill(batch, unsent_commands_);
    const bool has_all = commands_.empty() && dropped_.empty();
    return {.notes = std::move(batch),
            .commands_from = has_all ? std::exchange(commands_from_, never) : commands_from_};
}

bool NoteWriter::has_stored_recalled() const {
    return recalled_.empty() && std::ranges::none_of(sent_, &Sent::is_recalled);
}

void NoteWriter::recall(const std::vector<wire::HistoryRow>& changes) {
    recalled_.insert(recalled_.end(), changes.begin(), changes.end());
}

void NoteWriter::send_recalled(GatewayLinks& gateways) {
    while (!recalled_.empty() && gateways.witness().knows_real_plant())
        fill(sent_.emplace_back(Sent{.notes = {++last_batch_}, .is_early = true, .is_recalled = true}).notes,
             recalled_);
}

Serial NoteWriter::last_status(FlowId flow) const {
    const auto found = last_statuses_.find(flow);
    return found != last_statuses_.end() ? found->second : 0;
}

std::vector<wire::WrittenStatus> NoteWriter::statuses_on_their_way() const {
    std::vector<wire::WrittenStatus> statuses = sent_early_;
    for (const Sent& batch : sent_) list_statuses(batch.notes.rows, statuses);
    const auto next_end = changes_.begin() + (may_send_more() ? std::min(std::ssize(changes_), batch_rows) : 0);
    list_statuses({changes_.begin(), next_end}, statuses);
    return statuses;
}

void NoteWriter::set_aside(wire::HistoryRow row) {
    while (!aside_.empty() && (aside_.size() == capacity || aside_.front().at < row.at - longest_aside))
        aside_.pop_front();
    aside_.push_back(std::move(row));
    has_new_aside_ = true;
}

void NoteWriter::take_over(UtcTime now, UtcTime heard, const std::function<bool(const wire::HistoryRow&)>& is_own) {
    has_new_aside_ = false;
    std::erase_if(aside_, [&](const wire::HistoryRow& row) {
        if (!is_own(row)) return row.at < now - longest_aside;
        if (row.at >= std::min(now - takeover, heard - lag)) add(row);
        return true;
    });
}

bool NoteWriter::may_send_more() const {
    std::ptrdiff_t rows = 0;
    for (const Sent& batch : sent_) rows += std::ssize(batch.notes.rows);
    return sent_.size() < most_batches && rows < most_rows;
}

std::optional<LinkId> NoteWriter::choose(Instant now, GatewayLinks& gateways) {
    const std::vector<LinkId> links = gateways.choose(now, 1);
    if (links.empty()) return std::nullopt;
    follow_gateways(now, gateways);
    return has_gateways_time_ ? std::optional(links.front()) : std::nullopt;
}

void NoteWriter::send(Instant now, GatewayLinks& gateways, LinkId link, Sent& batch) {
    gateways.send(link, batch.notes);
    gateways.flush(link);
    batch.to = is_prompt(now, gateways, link) ? std::optional(link) : std::nullopt;
    batch.retry_at = now + write_patience;
}

void NoteWriter::flush(Instant now, GatewayLinks& gateways) {
    send_recalled(gateways);
    sent_early_.clear();
    for (Sent& batch : sent_) {
        if (now < batch.retry_at && (!batch.to || is_prompt(now, gateways, *batch.to))) continue;
        if (const auto link = choose(now, gateways)) send(now, gateways, *link, batch);
    }
    for (int count = is_ending_ ? last_batches_a_beat : 1; count > 0 && (waiting() > 0 || !dropped_.empty()); --count) {
        // A gateway that is alone answers no batch, and may have the only disk that outlasts this controller.
        const bool may_wait = commands_.empty() && !std::ranges::all_of(sent_, &Sent::is_early);
        if (!is_ending_ && (may_wait || !may_send_more())) return;
        if (const auto link = choose(now, gateways)) send(now, gateways, *link, sent_.emplace_back(fill_batch()));
    }
}

void NoteWriter::tell_written(Instant unsettled_from, GatewayLinks& gateways) {
    unsettled_from_ = unsettled_from;
    wire::CommandsWritten written{std::min(unsettled_from, commands_from_)};
    for (const Sent& batch : sent_) {
        if (batch.commands_from != never) written.unanswered.push_back({batch.notes.batch, batch.commands_from});
    }
    for (const GatewayLink& gateway : gateways.all()) gateways.send(gateway.link, written);
}

void NoteWriter::send_changes(Instant now, GatewayLinks& gateways) {
    while (!changes_.empty() && may_send_more()) {
        const std::optional<LinkId> link = choose(now, gateways);
        if (!link) break;
        Sent& batch = sent_.emplace_back(Sent{{++last_batch_}, true});
        fill(batch.notes, changes_);
        list_statuses(batch.notes.rows, sent_early_);
        send(now, gateways, *link, batch);
    }
}

void NoteWriter::on_kept(const wire::NotesKept& kept) {
    std::erase_if(sent_, [&](const Sent& batch) { return batch.notes.batch == kept.batch; });
}

}  // namespace punctual::control
