#include "punctual/mesh/ends/fail_safe_log.hpp"

#include <algorithm>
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
      first_id_(low_bits((start.count << life_bits | start.life) << fail_safe_count_bits, fail_safe_id_bits)),
      // Valves that start together call at different times.
      call_at_(now + call_gap - call_gap / 2 * start.life / (1 << life_bits)) {
    if (note_.unreported_since()) entries_.push_back({.at = now, .lost_since = note_.unreported_since()});
}

RoughDate FailSafeLog::oldest_date() const {
    return entries_.front().lost_since.value_or(note_.date_of(entries_.front().at));
}

void FailSafeLog::repeat_soon() {
    repeat_at_ = Instant::min();
    repeat_gap_ = {};
}

void FailSafeLog::on_command(Instant now) {
    // The first command after an outage shows that a report may now get through.
    if (std::exchange(awaits_command_, false) && repeat_at_ > now + first_repeat_gap) repeat_soon();
}

void FailSafeLog::add(Instant now, Serial next_serial, const Payload& value) {
    entries_.push_back({now, next_serial, value});
    if (entries_.size() > capacity + 1) {
        entries_[1] = {.at = entries_[1].at, .lost_since = oldest_date()};
        entries_.erase(entries_.begin());
        ++first_id_;
    }
    note_.set(now, oldest_date());
    awaits_command_ = true;
    repeat_soon();
}

void FailSafeLog::on_answer(Instant now, const FailSafeAnswer& answer) {
    note_.on_date(now, answer.date);
    // An answer to a call, to another start, or to a report that has been answered already, is out of this range.
    const std::uint64_t place =
        low_bits(answer.last - FailSafeAnswer::digest_of(FailSafeId{first_id_}), FailSafeAnswer::digest_bits);
    if (place < entries_.size()) {
        entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(place + 1));
        entries_.shrink_to_fit();
        first_id_ += place + 1;
        repeat_soon();
    }
    note_.set(now, entries_.empty() ? std::nullopt : std::optional(oldest_date()));
}

Instant FailSafeLog::due() const { return std::max(earliest_, entries_.empty() ? call_at_ : repeat_at_); }

void FailSafeLog::give_up(Instant now) {
    repeat_at_ = never;
    call_at_ = now + call_gap;
}

bool FailSafeLog::is_unanswered() const { return repeat_gap_ == longest_repeat_gap; }

FailSafeReport FailSafeLog::report(Instant now, Serial next_serial, bool is_crowded) {
    earliest_ = now + (is_crowded ? crowded_report_gap : report_gap);
    if (entries_.empty()) {
        call_at_ = now + call_gap;
        return {.next_serial = next_serial, .first = FailSafeId{first_id_ - 1}};
    }
    repeat_gap_ = std::clamp(2 * repeat_gap_, first_repeat_gap, longest_repeat_gap);
    repeat_at_ = now + repeat_gap_;

    const Payload& value = entries_.front().value;
    FailSafeReport report{.next_serial = next_serial,
                          .first = FailSafeId{first_id_},
                          .lost_since = entries_.front().lost_since.value_or(RoughDate{})};
    report.set_value(value);
    for (const Entry& entry : entries_) {
        if (entry.value != value || entry.value.label != value.label) break;
        report.actions.push_back({static_cast<std::uint64_t>((now - entry.at) / 1ms), next_serial - entry.next_serial});
        if (entry.lost_since) break;
        if (report.fits()) continue;
        report.actions.size() > 1 ? report.actions.pop_back() : report.set_value({});
        break;
    }
    return report;
}

}  // namespace punctual::mesh
