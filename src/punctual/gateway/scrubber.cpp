#include "punctual/gateway/scrubber.hpp"

namespace punctual {
namespace {

// A segment each time, which is 1.25 MiB/s: 16 GiB take under four hours.
constexpr Duration read_period = 200ms;
constexpr Duration rest = 1h;

}  // namespace

void Scrubber::tick(Instant now) {
    // History and repair come first.
    if (log_.reading() || log_.error()) return;
    if (std::exchange(failed_syncs_, counters_.failed_syncs) != counters_.failed_syncs) {
        below_.reset();
        next_at_ = now;
    }
    if (now >= next_at_) read_next(now);
}

void Scrubber::read_next(Instant now) {
    const std::optional<BatchLog::Extent> extent = log_.last_below(below_);
    below_ = extent ? std::optional(extent->from) : std::nullopt;
    next_at_ = now + (extent ? read_period : rest);
    if (!extent) return;
    log_.read(*extent, std::nullopt,
              [this, torn = counters_.torn_entries](Instant then, const std::vector<wire::Batch>& /*batches*/) {
                  // Damage seldom ends with one segment, and a store that was replaced has lost them all.
                  if (counters_.torn_entries != torn) read_next(then);
              });
}

}  // namespace punctual
