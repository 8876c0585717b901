#include "punctual/gateway/misdating.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* misdated_note = "misdated";
// A doubt begins 2 s early, which covers less.
constexpr Duration least_doubted_step = 1s;
constexpr Duration most{codec::max_ticks};

}  // namespace

Misdating::Misdating(const Notes& found, Notes& changes)
    : changes_(changes), known_(find_note<wire::Misdated>(found, misdated_note).value_or(wire::Misdated{})) {}

void Misdating::tick(Instant now, UtcTime utc, std::optional<Duration> error) {
    if (!error) return;
    if (last_) {
        // Rows' intervals cover a step within the errors.
        const Duration step = abs(utc - last_->utc - (now - last_->at));
        if (step > least_doubted_step + *error + last_->error) add({.step = step});
    }
    last_ = {now, utc, *error};
}

void Misdating::on_controllers_rows(const wire::TimeSpan& times) {
    if (!last_) return;
    const Duration ahead = times.to - last_->utc;
    // It is rounded up, so that a clock that creeps is not noted at every row.
    if (ahead > std::max(known_.ahead, least_doubted_step + last_->error)) add({.ahead = ahead + least_doubted_step});
}

void Misdating::add(const wire::Misdated& news) {
    const wire::Misdated joined{std::clamp(news.step, known_.step, most), std::clamp(news.ahead, known_.ahead, most)};
    if (std::exchange(known_, joined) != joined) changes_[misdated_note] = to_note(known_);
}

wire::TimeSpan Misdating::stored_in(const wire::TimeSpan& asked, wire::RowKind kind) const {
    if (kind == wire::RowKind::arrival) return {asked.from, asked.to + known_.step};
    // A controller's rows may have waited for any time, and only the disks that lack them may have known.
    return {asked.from - known_.ahead, UtcTime::max()};
}

}  // namespace punctual
