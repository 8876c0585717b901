#pragma once

#include <map>
#include <set>

#include "punctual/gateway/batch_log.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/store_table.hpp"

namespace punctual {

/// Times of day that differ by less have not stepped.
inline constexpr Duration clock_step = 1s;

/// A gone store's span ends at the time of day at which it was found gone. New machines' clocks may have been behind
/// then, and the span would end before the dates of the lost rows. This moves the end when that shows.
class GoneDates {
public:
    GoneDates(Instant now, const Notes& notes, BatchLog& log, const PlantClock& clock);

    /// The table as this start found it on the disk.
    void begin_with(const StoreTable& table);
    /// The store may have gone as late as that.
    void on_gone(StoreId id, Instant at);
    /// `error` is what to allow for the time of day.
    void correct(Instant now, Duration error, StoreTable& table);

private:
    /// Stores that went while this disk had rows from what seemed the future. It outlasts restarts.
    struct Behind {
        std::vector<StoreId> stores;
        UtcTime newest_row;
        static auto fields(auto& self) { return std::tie(self.stores, self.newest_row); }
    };

    void watch(Instant now, StoreId id, UtcTime end);
    void follow_leap(Instant now);

    BatchLog& log_;
    const PlantClock& clock_;
    Instant started_at_;
    std::optional<UtcTime> newest_at_start_;
    std::set<StoreId> live_at_start_;
    std::map<StoreId, Instant> found_;
    Behind behind_;
    std::optional<Duration> last_offset_;
};

}  // namespace punctual
