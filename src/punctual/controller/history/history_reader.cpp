#include "punctual/controller/history/history_reader.hpp"

#include <fmt/format.h>

#include "punctual/controller/history/doubt.hpp"
#include "punctual/controller/history/plant_date.hpp"
#include "punctual/controller/history/stored_rows.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual::control {
namespace {

constexpr std::size_t page_rows = 5000;
constexpr Duration patience = 5s;
// A gateway that has long been silent is given only this, in case it has just come back.
constexpr Duration first_word = 300ms;
// The last gateway may know of a loss that the others have yet to hear of.
constexpr Duration last_word = 100ms;
constexpr Duration redial_time = 1s;
// After a longer gap between its own calls, it is the reader that was silent.
constexpr Duration longest_stall = 1s;
constexpr Duration waking_time = 1500ms;

wire::TimeSpan span_of(const HistoryQuery& query) { return {query.from, wire::within_range(query.to) - 1us}; }

bool is_valve(const Directory& directory, FlowId flow) { return valves_of(directory).contains(number(flow)); }

/// The kind of the changes that bear on the rows that a query asks for.
std::optional<RowKind> changes_for(const HistoryQuery& query, const Directory& directory) {
    if (query.kind != RowKind::arrival && query.kind != RowKind::command) return std::nullopt;
    if (is_valve(directory, query.flow))
        return query.with_fail_safes ? std::optional(RowKind::fail_safe) : std::nullopt;
    return query.kind == RowKind::arrival ? std::optional(RowKind::status) : std::nullopt;
}

/// A removed valve's is not known. Commands of that time are put in order by their serials, but for a start's first.
Duration deadline_of(const Directory& directory, FlowId flow) {
    const auto entry = std::ranges::find(directory.flows, flow, [](const FlowEntry& each) { return each.spec.id; });
    return entry != directory.flows.end() ? std::min(entry->spec.deadline, longest_life) : longest_life;
}

void drop_needless_silences(std::vector<HistoryRow>& changes) {
    std::vector<HistoryRow> kept;
    for (HistoryRow& row : changes) {
        if (kept.empty() || !is_needless_silence(row, kept.back())) kept.push_back(std::move(row));
    }
    changes = std::move(kept);
}

}  // namespace

void HistoryReader::start(Instant now, const HistoryQuery& query, std::function<void(History)> done) {
    allow_for_stall(now);
    Job job{.query = query, .done = std::move(done)};
    if (jobs_.size() < capacity) {
        ask(now, std::move(job));
        return;
    }
    job.answer.gaps.push_back(
        {HistoryGap::Cause::unanswered, fmt::format("{} other queries are still running", capacity), span_of(query)});
    finish(std::move(job));
}

void HistoryReader::on_reply(Instant now, Address gateway, wire::HistoryReply reply) {
    allow_for_stall(now);
    if (const auto lag = lags_.find(gateway); lag != lags_.end() && lag->second.request <= reply.request)
        lags_.erase(lag);
    const auto found = jobs_.find(reply.request);
    if (found == jobs_.end()) return;
    Job& job = found->second;
    job.replies[gateway] = std::move(reply);
    job.asked.erase(gateway);
    job.whole_since = !directory_.devices.empty() && doubt(job).empty() ? std::min(job.whole_since, now) : never;
    follow_links(now, job);
    if (!awaits_reply(now, job)) end_page(now, std::move(jobs_.extract(found).mapped()));
}

void HistoryReader::wait_longer(Instant now, std::uint64_t request) {
    if (const auto found = jobs_.find(request); found != jobs_.end()) found->second.give_up_at = now + patience;
}

void HistoryReader::allow_for_stall(Instant now) {
    const Instant before = std::exchange(ran_at_, now);
    if (before == long_ago || now - before <= longest_stall) return;
    deaf_until_ = now + waking_time;
    for (auto& [request, job] : jobs_) job.give_up_at += now - before;
}

void HistoryReader::poll(Instant now) {
    allow_for_stall(now);
    for (auto next = jobs_.begin(); next != jobs_.end();) {
        const auto job = next++;
        follow_links(now, job->second);
        if (job->second.give_up_at <= now || !awaits_reply(now, job->second))
            end_page(now, std::move(jobs_.extract(job).mapped()));
    }
}

const HistoryReader::Lag* HistoryReader::lag_of(const GatewayLink& link) const {
    const auto lag = lags_.find(link.gateway);
    return lag != lags_.end() && lag->second.link == link.link ? &lag->second : nullptr;
}

bool HistoryReader::expects_reply(Instant now, const Job& job) const {
    const auto may_answer = [&](const auto& asked) {
        const GatewayLink* link = gateways_.find(asked.first);
        // One that has been removed and runs on keeps its clients waiting for ever.
        if (link == nullptr || !may_hold_copies(directory_, gateways_, asked.first)) return false;
        if (const Lag* lag = lag_of(*link); lag != nullptr && lag->mute) return false;
        return now < std::max(job.asked_at + first_word, deaf_until_) || !link->dead(now);
    };
    return std::ranges::any_of(job.asked, may_answer);
}

bool HistoryReader::awaits_reply(Instant now, const Job& job) const {
    if (job.whole_since != never) return now < job.whole_since + last_word && expects_reply(now, job);
    return expects_reply(now, job) || (now < std::max(job.redial_until, deaf_until_) && !doubt(job).empty());
}

void HistoryReader::follow_links(Instant now, Job& job) {
    const auto closed = [&](const auto& asked) { return gateways_.find(asked.second) == nullptr; };
    if (std::erase_if(job.asked, closed) > 0) job.redial_until = now + redial_time;
    const auto ask_links = [&] {
        for (const GatewayLink& link : gateways_.all()) {
            if (job.replies.contains(link.gateway) || (!job.needs_all && lag_of(link) != nullptr)) continue;
            if (job.asked.emplace(link.gateway, link.link).second) gateways_.send(link.link, job.request);
        }
    };
    ask_links();
    if (job.whole_since != never || job.needs_all || expects_reply(now, job)) return;
    job.needs_all = true;
    ask_links();
}

void HistoryReader::ask(Instant now, Job job) {
    const HistoryQuery& query = job.query;
    const std::size_t wanted = std::min(page_rows - 1, query.limit - std::min(query.limit, job.answer.rows.size())) + 1;
    job.request = {++last_request_,
                   query.flow,
                   query.kind,
                   wire::within_range(query.from),
                   wire::within_range(query.to),
                   job.page_from,
                   static_cast<std::uint32_t>(wanted),
                   query.kind == RowKind::command && is_valve(directory_, query.flow),
                   changes_for(query, directory_)};
    job.asked.clear();
    job.asked_at = now;
    job.replies.clear();
    job.whole_since = never;
    job.needs_all = false;
    job.give_up_at = now + patience;
    follow_links(now, job);
    jobs_.emplace(last_request_, std::move(job));
}

void HistoryReader::end_page(Instant now, Job job) {
    History& answer = job.answer;
    for (HistoryGap& gap : doubt(job)) add_gap(answer.gaps, std::move(gap));
    for (const auto& [gateway, link] : job.asked) {
        Lag& lag = lags_[gateway];
        if (lag.request == 0 || lag.link != link) lag = {link, job.request.request};
        lag.mute = lag.mute || (job.give_up_at <= now && !job.replies.empty());
    }
    // The merged page is whole only as far as the shortest reply that was cut off.
    std::optional<Serial> whole_until;
    // A valve repeats its receipts, and a clock may step between two copies. No two commands share a serial.
    const bool receipts = job.query.kind == RowKind::arrival && is_valve(directory_, job.query.flow);
    wire::HistoryRows merged;
    for (auto& [gateway, reply] : job.replies) {
        if (reply.more && !reply.rows.empty()) {
            whole_until = std::min(reply.rows.back().serial, whole_until.value_or(reply.rows.back().serial));
        }
        job.changes.take(reply);
        for (HistoryRow& row : reply.rows) {
            if (receipts && merged.contains(row.serial)) {
                take_earlier_date(merged[row.serial].front(), row);
            } else {
                add_once(merged, std::move(row));
            }
        }
    }
    const UtcTime settled = latest_date(gateways_, now, now - writing_time).value_or(UtcTime::max());
    for (auto& [serial, alike] : merged) {
        if (whole_until && serial > *whole_until) break;
        if (job.request.with_carried) alike = commands_among(std::move(alike), job.query.from, job.query.to, settled);
        if (alike.empty()) continue;
        answer.more = answer.rows.size() >= job.query.limit;
        if (answer.more) {
            job.next_row = alike.front();
            break;
        }
        std::ranges::move(alike, std::back_inserter(answer.rows));
    }
    if (!answer.more && whole_until) {
        job.page_from = *whole_until + 1;
        return ask(now, std::move(job));
    }
    if (job.changes.are_too_many()) return ask_for_changes(now, std::move(job));
    if (const std::shared_ptr<Job> served = std::move(job.serves)) {
        for (HistoryRow& change : answer.rows) served->changes.add(std::move(change));
        for (HistoryGap& gap : answer.gaps) add_gap(served->answer.gaps, std::move(gap));
        job = std::move(*served);
    }
    complete(job);
    finish(std::move(job));
}

void HistoryReader::ask_for_changes(Instant now, Job job) {
    HistoryQuery query{job.query.flow, job.request.with_changes.value(), job.request.from, job.request.to};
    if (query.kind == RowKind::status) {
        const wire::TimeSpan span = wire::changes_bearing_on({query.from, query.to});
        query.from = span.from;
        query.to = span.to;
    }
    query.limit = SIZE_MAX;
    ask(now, {.query = query, .serves = std::make_shared<Job>(std::move(job))});
}

void HistoryReader::complete(Job& job) const {
    History& answer = job.answer;
    const bool are_readings = job.request.with_changes == RowKind::status;
    if (are_readings) job.changes.mark(answer.rows);
    for (HistoryRow& row : answer.rows) {
        if (row.kind == RowKind::fail_safe) row.text.clear();
        if (row.kind != RowKind::arrival) continue;
        if (!are_readings) row.code = 0;
        row.text.clear();
    }
    if (job.request.with_changes == RowKind::fail_safe) {
        job.changes.interleave(answer, job.query, job.next_row ? &*job.next_row : nullptr,
                               deadline_of(directory_, job.query.flow));
    }
    for (const HistoryGap& gap : job.changes.gaps()) add_gap(answer.gaps, gap);
}

void HistoryReader::finish(Job job) {
    if (job.query.kind == RowKind::status) drop_needless_silences(job.answer.rows);
    job.answer.incomplete = reasons_of(job.answer.gaps);
    finished_.emplace_back(
        [done = std::move(job.done), answer = std::move(job.answer)]() mutable { done(std::move(answer)); });
}

std::vector<HistoryGap> HistoryReader::doubt(const Job& job) const {
    return gaps_in(job.replies, span_of(job.query), directory_, gateways_);
}

}  // namespace punctual::control
