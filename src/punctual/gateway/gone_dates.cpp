#include "punctual/gateway/gone_dates.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr const char* behind_note = "gone-while-behind";

}  // namespace

GoneDates::GoneDates(Instant now, const Notes& notes, BatchLog& log, const PlantClock& clock)
    : log_(log),
      clock_(clock),
      started_at_(now),
      newest_at_start_(log.newest_time(clock.utc(now))),
      behind_(find_note<Behind>(notes, behind_note).value_or(Behind{})) {}

void GoneDates::begin_with(const StoreTable& table) {
    for (const wire::StoreRecord& store : table.stores) {
        if (!store.gone) live_at_start_.insert(store.id);
    }
}

void GoneDates::on_gone(StoreId id, Instant at) {
    Instant& found = found_.try_emplace(id, at).first->second;
    found = std::max(found, at);
}

void GoneDates::correct(Instant now, Duration error, StoreTable& table) {
    if (clock_.known_error()) follow_leap(now);
    for (wire::StoreRecord& store : table.stores) {
        if (!store.gone) continue;
        UtcTime& end = store.gone->span.to;
        // Every gateway sees a store while that is open, since it settles only with the word of each.
        if (is_open(store) && clock_.known_error()) watch(now, store.id, end);
        const auto found = found_.find(store.id);
        if (found != found_.end() && clock_.utc(found->second) + error > end + clock_step)
            end = clock_.utc(found->second) + error;
    }
}

void GoneDates::watch(Instant now, StoreId id, UtcTime end) {
    const UtcTime latest = clock_.utc(now) + clock_.error();
    on_gone(id, now - std::max(latest - end, 0us));
    // This disk stored rows after that date, and still did not know that the store had gone.
    if (live_at_start_.erase(id) > 0 && end + clock_step < newest_at_start_) on_gone(id, started_at_);

    const UtcTime newest_row = log_.newest_time().value_or(latest);
    if (newest_row <= latest + clock_step || std::ranges::count(behind_.stores, id) > 0) return;
    behind_.stores.push_back(id);
    behind_.newest_row = newest_row;
    log_.set_note(behind_note, to_note(behind_));
}

// If the time of day comes to the newest row by itself, it was the row's date that was wrong.
void GoneDates::follow_leap(Instant now) {
    const Duration offset = clock_.reckoning().offset - clock_.error();
    const bool has_leapt = std::exchange(last_offset_, offset) < offset - clock_step;
    if (behind_.stores.empty() || clock_.utc(now) - clock_.error() < behind_.newest_row) return;
    for (const StoreId id : std::exchange(behind_.stores, {})) {
        if (has_leapt) on_gone(id, started_at_);
    }
    log_.set_note(behind_note, {});
}

}  // namespace punctual
