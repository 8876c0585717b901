#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <memory>
#include <optional>

#include "punctual/air/repeating_windows.hpp"
#include "punctual/air/span.hpp"
#include "punctual/core/prefetch.hpp"

namespace punctual {

/// One radio's receive windows: the single ones that are pending, its table, and the one that it has turned for.
class Windows {
public:
    [[nodiscard]] bool has_room() const { return pending_.size() < pending_.capacity(); }
    void add(const TrueWindow& window) {
        pending_.insert(std::ranges::upper_bound(pending_, window.turn_at, {}, &TrueWindow::turn_at), window);
    }

    /// Replaces the table. `receiving` is the frame that the load must not drop, if that ends after `now`.
    void load(RepeatingWindows series, TrueTime now, Span receiving);
    void unload() { table_.reset(); }
    [[nodiscard]] const RepeatingWindows* table() const { return table_ ? &table_->series : nullptr; }

    [[nodiscard]] const std::optional<TrueWindow>& open() const { return open_; }
    void close() { open_.reset(); }

    [[nodiscard]] TrueTime next_single() const { return pending_.empty() ? end_of_time : pending_.front().turn_at; }
    /// When the open window ends or the next takes over.
    [[nodiscard]] TrueTime next_change() const {
        return std::min(
            {open_ ? open_->until : end_of_time, next_single(), table_ ? table_->next.turn_at : end_of_time});
    }
    /// Makes every change that is due. Returns whether that leaves a new window open.
    bool advance(TrueTime now);
    /// Passes over the table's windows that a later one of its own has replaced by `time`.
    void skip_to(TrueTime time);
    [[gnu::always_inline]] void prefetch_table() const {
        prefetch_object(*table_);
        prefetch_bytes(series_memory_);
    }

private:
    /// A table, and how far the radio has got in it.
    struct Table {
        RepeatingWindows series;
        std::int64_t serial = 0;  ///< Of `next`.
        TrueWindow next;
        std::optional<TrueWindow> last;  ///< The last that the radio turned for, perhaps under an earlier table.

        void move_to(std::int64_t to) { next = series[serial = to]; }
        /// Whether a new table's `window` is `last` with its times shifted.
        [[nodiscard]] bool has_opened(const TrueWindow& window) const;
    };

    std::optional<TrueWindow> open_;
    std::unique_ptr<Table> table_;
    std::span<const std::byte> series_memory_;  ///< So that it can be asked for together with `table_`.
    boost::container::static_vector<TrueWindow, most_pending_windows> pending_;  ///< Earliest first.
};

}  // namespace punctual
