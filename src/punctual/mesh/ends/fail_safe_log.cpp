#include "punctual/mesh/ends/fail_safe_log.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "punctual/mesh/frame/bits.hpp"

namespace punctual::mesh {
namespace {

/// A valve that keeps failing safe reports no more often than this, and then several actions at once.
constexpr Duration report_gap = 1s;
/// Valves that get no air for their commands fail safe all the time, and their reports must not take the rest.
constexpr Duration crowded_report_gap = 10s;
/// The time for an answer doubles from the first of these to the second.
constexpr Duration first_repeat_gap = 2s;
constexpr Duration longest_repeat_gap = 32s;
/// The date on the flash is about this old at worst, and so a warning begins no more than this too early.
constexpr Duration call_gap = 1h;
// An id has the low bits of the boot count, then the random number of the start, and then the count of its actions.
constexpr int life_bits = 16;

}  // namespace

FailSafeLog::FailSafeLog(Instant now, FlowId flow, BootCounter& flash, const BootReport& start)
    : note_(now, flow, flash),
      next_id_(low_bits((start.count << life_bits | start.life) << fail_safe_count_bits, fail_safe_id_bits)),
      started_at_(now),
      // Valves that start together call at different times.
      call_at_(now + call_gap - call_gap / 2 * start.life / (1 << life_bits)) {
    // A valve without a fence has never been commanded.
    if (flash.read_fence(flow) > 0) untold_start_ = FailSafeId{low_bits(next_id_ - 1, fail_safe_id_bits)};
    if (note_.unreported()) entries_.push_back({.id = FailSafeId{next_id_++}, .at = now, .lost = note_.unreported()});
}

std::optional<std::vector<FailSafeLog::Entry>> FailSafeLog::bequest() const {
    return note_.unreported() || !entries_.empty() ? std::optional(entries_) : std::nullopt;
}

void FailSafeLog::inherit(Instant now, std::vector<Entry> entries) {
    entries_ = std::move(entries);
    update_note(now);
}

RoughDate FailSafeLog::oldest_date() const {
    const Entry& oldest = entries_.front();
    return oldest.lost ? oldest.lost->since : note_.date_of(oldest.at - note_lead);
}

void FailSafeLog::update_note(Instant now) {
    std::optional<ValveNote::Unreported> unreported;
    if (imminent_since_) {
        unreported = {entries_.empty() ? note_.date_of(*imminent_since_) : oldest_date(),
                      FailSafeAnswer::digest_of(FailSafeId{next_id_})};
    } else if (!entries_.empty()) {
        const Entry& last = entries_.back();
        unreported = {oldest_date(), last.lost ? last.lost->last : FailSafeAnswer::digest_of(last.id)};
    }
    note_.set(now, unreported);
}

void FailSafeLog::repeat_soon() {
    repeat_at_ = Instant::min();
    repeat_gap_ = {};
}

void FailSafeLog::repeat_later(Instant now) {
    repeat_gap_ = std::clamp(2 * repeat_gap_, first_repeat_gap, longest_repeat_gap);
    repeat_at_ = now + repeat_gap_;
}

Duration FailSafeLog::since_start(Instant now) const {
    return started_at_ ? std::max<Duration>(now - *started_at_, 1ms) : 0us;
}

void FailSafeLog::on_command(Instant now) {
    started_at_.reset();
    untold_start_.reset();
    // The first command after an outage shows that a report may now get through.
    if (std::exchange(awaits_command_, false) && repeat_at_ > now + first_repeat_gap) repeat_soon();
}

void FailSafeLog::set_imminent(Instant now, bool is_imminent) {
    if (is_imminent == imminent_since_.has_value()) return;
    imminent_since_ = is_imminent ? std::optional(now) : std::nullopt;
    update_note(now);
}

void FailSafeLog::add(Instant now, Serial next_serial, const Payload& value) {
    entries_.push_back({FailSafeId{next_id_++}, now, next_serial, value, since_start(now)});
    untold_start_.reset();
    if (entries_.size() > capacity + 1) {
        entries_[1] = {.id = entries_[1].id, .at = entries_[1].at, .lost = {{oldest_date()}}};
        entries_.erase(entries_.begin());
    }
    imminent_since_.reset();
    update_note(now);
    awaits_command_ = true;
    repeat_soon();
}

void FailSafeLog::on_answer(Instant now, const FailSafeAnswer& answer) {
    note_.on_date(now, answer.date);
    if (untold_start_ && answer.last == FailSafeAnswer::digest_of(*untold_start_)) untold_start_.reset();
    // An answer to a call, to another start, or to a report that has been answered already, names none of these.
    const auto last = std::ranges::find(entries_, answer.last,
                                        [](const Entry& entry) { return FailSafeAnswer::digest_of(entry.id); });
    if (last != entries_.end()) {
        entries_.erase(entries_.begin(), last + 1);
        entries_.shrink_to_fit();
        tries_short_ = false;
        repeat_soon();
    }
    update_note(now);
}

Instant FailSafeLog::due() const {
    return std::max(earliest_, entries_.empty() && !untold_start_ ? call_at_ : repeat_at_);
}

void FailSafeLog::skip_call(Instant now) {
    call_at_ = now + call_gap;
    repeat_later(now);
}

FailSafeReport FailSafeLog::report(Instant now, bool is_crowded) {
    earliest_ = now + (is_crowded ? crowded_report_gap : report_gap);
    if (entries_.empty()) {
        skip_call(now);
        if (!untold_start_) return {.first = FailSafeId{next_id_ - 1}};
        return {.first = *untold_start_, .since_start_ms = static_cast<std::uint64_t>(since_start(now) / 1ms)};
    }
    repeat_later(now);

    // A long report may find no slot on its way, so every other try is short.
    const std::size_t room = tries_short_ ? FailSafeReport::short_bytes : FailSafeReport::most_bytes;
    tries_short_ = !tries_short_;

    const Entry& first = entries_.front();
    FailSafeReport report{.next_serial = first.next_serial,
                          .first = first.id,
                          .since_start_ms = static_cast<std::uint64_t>(first.since_start / 1ms),
                          .value = first.value};
    const auto add = [&](const Entry& entry) {
        report.actions.push_back(
            {static_cast<std::uint64_t>((now - entry.at) / 1ms), entry.next_serial - first.next_serial});
        return report.bytes().size() <= room;
    };
    if (first.lost) std::tie(report.lost_since, report.digest) = ValveNote::Unreported::fields(*first.lost);
    if (!add(first) && !first.value.empty()) report.digest = fail_safe_digest(std::exchange(report.value, {}));
    for (const Entry& entry : std::span(entries_).subspan(1)) {
        if (first.lost || number(entry.id) != number(first.id) + report.actions.size() || entry.since_start != 0us ||
            entry.value != first.value || entry.value.label != first.value.label)
            break;
        if (add(entry)) continue;
        report.actions.pop_back();
        break;
    }
    return report;
}

}  // namespace punctual::mesh
