#include "punctual/gateway/scrubber.hpp"

namespace punctual {
namespace {

// A segment each time, which is 1.25 MiB/s: 16 GiB take under four hours.
constexpr Duration read_period = 200ms;
constexpr Duration rest = 1h;
// Peers that have a copy have mostly sent it by then.
constexpr Duration first_patience = 5s;

}  // namespace

void Scrubber::tick(Instant now) {
    // History and repair come first.
    if (log_.reading() || log_.error()) return;
    if (std::exchange(failed_syncs_, counters_.failed_syncs) != counters_.failed_syncs) {
        below_.reset();
        next_at_ = now;
    }
    plan_second_look(now);
    if (now >= next_at_) return read_next(now);
    if (!suspects_.empty()) look_again();
}

void Scrubber::plan_second_look(Instant now) {
    const bool more = std::exchange(torn_entries_, counters_.torn_entries) != counters_.torn_entries;
    if (!log_.has_suspects()) {
        suspects_.clear();
        look_again_at_ = never;
    } else if (more || look_again_at_ == never) {
        patience_ = first_patience;
        look_again_at_ = std::min(look_again_at_, now + patience_);
    } else if (now >= look_again_at_ && suspects_.empty()) {
        suspects_ = log_.suspects();
        patience_ = std::min(2 * patience_, rest);
        look_again_at_ = now + patience_;
    }
}

void Scrubber::look_again() {
    const BatchLog::Extent extent = suspects_.back();
    suspects_.pop_back();
    log_.read(extent, std::nullopt,
              [](Instant /*then*/, const std::vector<wire::Batch>& /*batches*/, bool /*whole*/) {});
}

void Scrubber::read_next(Instant now) {
    const std::optional<BatchLog::Extent> extent = log_.last_below(below_);
    below_ = extent ? std::optional(extent->from) : std::nullopt;
    next_at_ = now + (extent ? read_period : rest);
    if (!extent) return;
    log_.read(*extent, std::nullopt,
              [this, torn = counters_.torn_entries](Instant then, const std::vector<wire::Batch>& /*batches*/,
                                                    bool /*whole*/) {
                  // Damage seldom ends with one segment, and a store that was replaced has lost them all.
                  if (counters_.torn_entries != torn) read_next(then);
              });
}

}  // namespace punctual
