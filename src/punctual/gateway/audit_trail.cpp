#include "punctual/gateway/audit_trail.hpp"

#include <fmt/format.h>

#include "punctual/core/names.hpp"

namespace punctual {
namespace {

constexpr std::size_t audit_batch_rows = 1000;
/// Past this the oldest batch is no longer tried again. Its gateway's own disk has it, unless that has failed too.
constexpr std::size_t most_unconfirmed_batches = 4096;
/// The replicator has given a batch up by then.
constexpr Duration audit_retry_gap = 4s;
constexpr Duration time_to_hear_a_peer = 2s;
constexpr std::size_t most_client_text = 240;

}  // namespace

std::string harmless(std::string_view text) {
    const std::string_view cut = text.substr(0, most_client_text);
    return flaw_in_text(cut).empty() ? std::string(cut) : fmt::format("{:?}", cut);
}

void AuditTrail::record(Instant now, wire::AuditEvent event, const std::string& who,
                        const std::vector<std::string>& details, const std::string& key) {
    std::deque<Unconfirmed>& waiting = event == wire::AuditEvent::refusal ? refusals_ : deeds_;
    wire::AuditEntry entry{clock_.utc(now), event, harmless(who), ring_.name_of(ring_.self())};
    for (std::size_t line = 0; line < details.size();) {
        if (waiting.size() == most_unconfirmed_batches) waiting.pop_front();
        Unconfirmed& batch = waiting.emplace_back(Unconfirmed{++last_number_, {}, now, clock_.utc(now)});
        // The times keep the lines in order.
        for (; line < details.size() && batch.rows.size() < audit_batch_rows; ++line, entry.at += 1us) {
            entry.detail = details[line];
            batch.rows.push_back(wire::audit_row(entry, fmt::format("{} {} {}", name(event), key, line)));
            if (config_.on_audit) config_.on_audit(entry);
        }
        if (has_date_) store(now, batch);
    }
}

void AuditTrail::store(Instant now, Unconfirmed& batch) {
    if (!std::exchange(batch.stored_at, now)) {
        for (wire::HistoryRow& row : batch.rows) row.at += clock_.utc(batch.made_at) - batch.made;
    }
    replicator_.add(now, batch.rows, [this, number = batch.number](Instant /*stored_at*/) {
        for (std::deque<Unconfirmed>* waiting : {&deeds_, &refusals_}) {
            const auto found = std::ranges::lower_bound(*waiting, number, {}, &Unconfirmed::number);
            if (found != waiting->end() && found->number == number) waiting->erase(found);
        }
    });
}

std::string AuditTrail::own_key() { return fmt::format("{} {}", config_.life, ++last_number_); }

void AuditTrail::refuse(Instant now, const std::string& who, std::string_view detail, std::string key) {
    Refusals& count = counts_.try_emplace(who, Refusals{now}).first->second;
    const std::string text = harmless(detail);
    if (const auto known = count.repeats.find(text); known != count.repeats.end()) {
        ++known->second.count;
    } else if (count.repeats.size() == most_kinds) {
        ++count.of_other_kinds;
    } else {
        if (key.empty()) key = own_key();
        count.repeats[text] = {key};
        record(now, wire::AuditEvent::refusal, who, {text}, key);
    }
}

void AuditTrail::write_counts(Instant now, Instant begun_by) {
    std::erase_if(counts_, [&](const auto& each) {
        const Refusals& count = each.second;
        if (count.since > begun_by) return false;
        const std::string since = to_the_second(clock_.utc(count.since));
        const auto write = [&](const Repeats& repeats, std::string_view detail) {
            if (repeats.count == 0) return;
            const std::string text = fmt::format("{} more since {}: {}", repeats.count, since, detail);
            record(now, wire::AuditEvent::refusal, each.first, {text}, repeats.key + " again");
        };
        for (const auto& [detail, repeats] : count.repeats) write(repeats, detail);
        write({own_key(), count.of_other_kinds}, "of other kinds");
        return true;
    });
}

void AuditTrail::tick(Instant now, bool can_store) {
    write_counts(now, now - counting_time);
    first_tick_ = first_tick_.value_or(now);
    has_date_ = clock_.known_error() || now >= *first_tick_ + time_to_hear_a_peer;
    if (!has_date_) return;
    // A few at a time, so that readings don't wait behind them.
    std::size_t rows = 0;
    for (std::deque<Unconfirmed>* waiting : {&deeds_, &refusals_}) {
        for (Unconfirmed& batch : *waiting) {
            if (rows >= audit_batch_rows) return;
            if (batch.stored_at && (!can_store || now < *batch.stored_at + audit_retry_gap)) continue;
            rows += batch.rows.size();
            store(now, batch);
        }
    }
}

}  // namespace punctual
