#include "punctual/gateway/relived.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* relived_note = "relived";
constexpr Duration clock_step = 1s;
constexpr Duration save_period = 1min;

}  // namespace

Relived::Relived(const Notes& notes, BatchLog& log)
    : log_(log), entries_(find_note<std::vector<Entry>>(notes, relived_note).value_or(std::vector<Entry>{})) {}

void Relived::tick(UtcTime utc, const std::vector<wire::PossibleLoss>& losses) {
    const bool steady = abs(utc - std::exchange(utc_, utc)) < clock_step;
    bool changed =
        std::erase_if(entries_, [&](const Entry& entry) {
            const bool clock_was_behind = utc > entry.loss.to && entry.lived.to < entry.loss.from;
            return clock_was_behind || std::ranges::count(losses, entry.loss, &wire::PossibleLoss::span) == 0;
        }) > 0;
    for (const wire::PossibleLoss& loss : losses) {
        if (loss.span.to <= utc + clock_step || std::ranges::count(entries_, loss.span, &Entry::loss) > 0) continue;
        entries_.push_back({loss.span, {utc, utc}});
        changed = true;
    }
    for (Entry& entry : entries_) {
        if (entry.lived.to >= entry.loss.to || (utc > entry.loss.to && !steady)) continue;
        entry.lived.to = std::max(entry.lived.to, utc);
        changed = changed || utc >= entry.loss.to || abs(utc - saved_at_) > save_period;
    }
    if (!changed) return;
    saved_at_ = utc;
    log_.set_note(relived_note, entries_.empty() ? Buffer{} : to_note(entries_));
}

bool Relived::excuses(const wire::TimeSpan& loss, const wire::TimeSpan& asked) const {
    const auto entry = std::ranges::find(entries_, loss, &Entry::loss);
    if (entry == entries_.end() || asked.from < entry->lived.from) return false;
    if (utc_ < loss.to) return asked.from <= utc_ + clock_step;
    return std::min(asked.to, loss.to) <= entry->lived.to;
}

bool Relived::covers(const wire::TimeSpan& outer, const wire::TimeSpan& inner) const {
    if (outer.joined(inner) != outer) return false;
    const auto entry = std::ranges::find(entries_, outer, &Entry::loss);
    return entry == entries_.end() || inner == outer || inner.to <= entry->lived.from;
}

}  // namespace punctual
