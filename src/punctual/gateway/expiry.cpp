#include "punctual/gateway/expiry.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {
namespace {

constexpr const char* horizon_note = "horizon";
constexpr const char* ahead_note = "horizon-ahead";
constexpr const char* age_note = "age";
// Clocks that differ by less are merely out of step.
constexpr Duration clock_slack = 1min;

}  // namespace

Expiry::Expiry(const Retention& retention, const Notes& found, Notes& changes)
    : retention_(retention),
      changes_(changes),
      age_clock_(find_note<UtcTime>(found, age_note)),
      horizon_(find_note<UtcTime>(found, horizon_note)),
      ahead_(find_note<UtcTime>(found, ahead_note)) {}

void Expiry::tick(Instant now, UtcTime utc, const SegmentIndex& index, std::optional<UtcTime> newest) {
    const UtcTime before = age_clock_.value_or(newest.value_or(utc));
    const UtcTime oldest = index.oldest() != nullptr ? index.oldest()->latest() : before;
    age_clock_ = std::max(before, std::min(utc, std::max(before + 2 * (now - ticked_at_.value_or(now)), oldest)));

    const bool came_by_itself = ticked_at_ && utc - utc_ < clock_slack;
    ticked_at_ = now;
    utc_ = utc;
    if (horizon_ && is_ahead(*horizon_)) set_horizons(utc, std::max(horizon_, ahead_));
    // If the clock has leapt there, it was the clock that was behind, and those rows' times were right.
    if (ahead_ && !is_ahead(*ahead_)) set_horizons(came_by_itself ? horizon_ : std::max(horizon_, ahead_), {});
}

void Expiry::save_age() {
    if (age_clock_) changes_[age_note] = to_note(*age_clock_);
}

const Segment* Expiry::due(const SegmentIndex& index, std::uint64_t bytes, bool short_of_room) const {
    const Segment* oldest = index.oldest();
    if (oldest == nullptr || !age_clock_ || !ticked_at_) return nullptr;
    if (oldest->latest() < std::min(utc_, *age_clock_) - retention_.age) return oldest;
    if (bytes <= retention_.bytes && !short_of_room) return nullptr;
    // Times that have yet to come say nothing of age, so the order of writing decides.
    const Segment* ahead = index.first_after(utc_ + clock_slack);
    return ahead != nullptr && ahead->from < oldest->from ? ahead : oldest;
}

void Expiry::on_trimmed(const Segment& segment, const SegmentIndex& left) {
    if (!segment.times) return;
    if (!is_ahead(segment.latest())) return set_horizons(std::max(horizon_, {segment.latest()}), ahead_);
    const UtcTime written_before = left.oldest() != nullptr ? std::min(left.oldest()->latest(), utc_) : utc_;
    set_horizons(std::max(horizon_, {written_before}), std::max(ahead_, {segment.latest()}));
}

bool Expiry::is_ahead(UtcTime time) const { return time > utc_ + clock_slack; }

void Expiry::set_horizons(std::optional<UtcTime> horizon, std::optional<UtcTime> ahead) {
    if (std::exchange(horizon_, horizon) != horizon) changes_[horizon_note] = horizon ? to_note(*horizon) : Buffer{};
    if (std::exchange(ahead_, ahead) != ahead) changes_[ahead_note] = ahead ? to_note(*ahead) : Buffer{};
}

}  // namespace punctual
