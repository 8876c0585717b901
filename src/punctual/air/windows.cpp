#include "punctual/air/windows.hpp"

#include <utility>

namespace punctual {

void Windows::load(RepeatingWindows series, TrueTime now, Span receiving) {
    const std::int64_t begun = series.last_begun(now);
    const auto old = std::exchange(table_, std::make_unique<Table>(Table{.series = std::move(series)}));
    series_memory_ = table_->series.memory();
    if (old) table_->last = old->last;
    table_->move_to(begun + 1);
    if (begun < 0) return;

    TrueWindow window = table_->series[begun];
    if (old && old->has_opened(window)) {
        const bool still_open = open_ && open_->turn_at == old->last->turn_at && open_->channel == window.channel;
        if (still_open) open_->until = std::max(open_->until, window.until);
        return;
    }
    // A window that was waiting for a frame to end still closes the open one, even if it is over itself.
    const bool was_waiting = old && old->next.turn_at <= now;
    if (window.until <= now && !was_waiting) return;
    // Any window waits for a frame that began before its turn in an open one. This one waits for other frames too.
    if (receiving.until > now && !(open_ && receiving.from < window.turn_at)) {
        window.turn_at = std::min(receiving.until, table_->next.turn_at);
    }
    table_->serial = begun;
    table_->next = window;
}

bool Windows::Table::has_opened(const TrueWindow& window) const {
    return last && last->channel == window.channel && window.turn_at < last->until &&
           window.turn_at - last->turn_at <= next.turn_at - window.turn_at;
}

bool Windows::advance(TrueTime now) {
    std::optional<TrueWindow> latest;
    if (table_ && table_->next.turn_at <= now) {
        skip_to(now);
        latest = table_->last = table_->next;
        table_->move_to(table_->serial + 1);
    }
    for (; next_single() <= now; pending_.erase(pending_.begin())) {
        if (!latest || latest->turn_at <= next_single()) latest = pending_.front();
    }
    if (latest) open_ = latest;
    if (open_ && open_->until <= now) close();
    return latest && open_;
}

void Windows::skip_to(TrueTime time) {
    if (!table_ || table_->next.turn_at > time) return;
    if (const std::int64_t begun = table_->series.last_begun(time); begun > table_->serial) table_->move_to(begun);
}

}  // namespace punctual
