#include "punctual/gateway/expiry.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/migration/store_notes.hpp"

namespace punctual {
namespace {

constexpr const char* expiry_note = "expiry";
constexpr const char* latest_note = "latest-trimmed";
// Clocks that differ by less are merely out of step.
constexpr Duration clock_slack = 1min;
// Rows age a little faster than time passes, to make up for the time that the gateway was off. A clock that leaps
// ahead looks the same, and so shortens their lives by as much.
constexpr double most_pace = 1.01;
// The list of what went early is in every offer. A longer one is given up, and only its time is kept.
constexpr std::size_t most_runs = 1024;

std::size_t runs_in(const Holdings& batches) {
    std::size_t runs = 0;
    for (const Holdings::Stream& stream : batches.streams()) runs += stream.numbers.runs().size();
    return runs;
}

void raise(std::optional<UtcTime>& time, std::optional<UtcTime> least) { time = std::max(time, least); }

}  // namespace

Expiry::Expiry(const Retention& retention, const Notes& found, Notes& changes)
    : retention_(retention), changes_(changes), latest_trimmed_(find_note<UtcTime>(found, latest_note)) {
    if (auto kept = find_note<Kept>(found, expiry_note); kept && kept->trimmed.batches.well_formed()) {
        kept_ = std::move(*kept);
        raise(latest_trimmed_, kept_.trimmed.horizon());
        return;
    }
    const ExpiryOfVersion1 old = expiry_of_version_1(found);
    kept_ = {old.age_clock, old.trimmed};
    if (is_damaged(found)) save();
}

bool Expiry::is_damaged(const Notes& found) {
    return found.contains(expiry_note) ? is_damaged_note(found, expiry_note) : expiry_of_version_1(found).is_damaged;
}

void Expiry::tick(Instant now, UtcTime utc, std::optional<Duration> error, const SegmentIndex& index,
                  std::optional<UtcTime> newest) {
    aged_before_.reset();
    if (error) {
        const UtcTime earliest = utc - *error;
        const UtcTime before = kept_.age_clock.value_or(std::min(newest.value_or(earliest), earliest));
        const UtcTime listed = index.first_born() != nullptr ? index.first_born()->birth() : UtcTime::max();
        was_set_back_ = was_set_back_ && listed > before;
        const UtcTime oldest = was_set_back_ || index.first_born() == nullptr ? before : listed;
        const Duration passed = now - ticked_at_.value_or(now);
        kept_.age_clock = std::clamp(earliest, before + passed, std::max(before + 2 * passed, oldest));
        Duration& gain = kept_.gain.time;
        gain = std::clamp(gain + (*kept_.age_clock - before) - scaled(passed, most_pace), 0us, retention_.age);
        aged_before_ = std::min(earliest, *kept_.age_clock) - retention_.age;
    }
    const bool came_by_itself = ticked_at_ && utc - utc_ < clock_slack;
    ticked_at_ = now;
    utc_ = utc;
    follow_clock(came_by_itself);

    const wire::Trimmed& gone = kept_.trimmed;
    if (gone.for_now && (is_too_old(*gone.for_now) || runs_in(gone.batches) > most_runs)) make_final(gone.horizon());
}

void Expiry::follow_clock(bool came_by_itself) {
    wire::Trimmed& gone = kept_.trimmed;
    if (const std::optional<UtcTime> horizon = gone.horizon(); horizon && is_ahead(*horizon)) {
        raise(gone.ahead, horizon);
        make_final(utc_);
    }
    if (!gone.ahead || is_ahead(*gone.ahead)) return;
    // If the clock has leapt there, it was the clock that was behind, and those rows' times were right.
    if (!came_by_itself) raise(gone.for_good, gone.ahead);
    gone.ahead.reset();
    save();
}

void Expiry::make_final(std::optional<UtcTime> horizon) {
    kept_.trimmed.for_good = horizon;
    kept_.trimmed.for_now.reset();
    kept_.trimmed.batches = {};
    save();
}

void Expiry::save() {
    changes_[expiry_note] = to_note(kept_);
    // The horizon stands in for it at the next start, unless it is a time that has yet to come.
    if (ticked_at_ && latest_trimmed_ && is_ahead(*latest_trimmed_)) changes_[latest_note] = to_note(*latest_trimmed_);
}

UtcTime Expiry::adopt(UtcTime date, const wire::Page& page) {
    if (!page.birth || !page.reached) return date;
    const UtcTime there = date + (*page.birth - *page.reached);
    const UtcTime here = std::max(date, there + (present_by(kept_.age_clock) - present_by(page.age_clock)));
    if (!page.age_clock || (has_expired(date, here) && is_past(kept_.trimmed, date))) return here;
    // The time of day may have leapt ahead before this disk was new, so only the sender knows the batch's age.
    const Duration age = std::max(*page.age_clock - std::clamp(page.gain, 0us, retention_.age) - there, 0us);
    const UtcTime clock = kept_.age_clock.value_or(utc_);
    const Duration leap = clock - age - here;
    const bool is_beyond_any_gain = std::max(leap, kept_.gain.time) >= retention_.age;
    const bool sets_back = is_beyond_any_gain && leap > age;
    if (leap <= kept_.gain.time && !sets_back) return here;
    kept_.gain.time = std::min(std::max(leap, kept_.gain.time), retention_.age);
    if (sets_back) {
        // The clock goes back before the leap. It catches up at twice the pace, which the largest gain makes up for.
        kept_.age_clock = here + 2 * age;
        was_set_back_ = true;
    }
    save();
    return here;
}

bool Expiry::would_go_first(UtcTime date, UtcTime birth, const SegmentIndex& index) const {
    const Segment* oldest = index.first_born();
    // The horizon alone does not decide, since it may be inherited from a peer that keeps far less.
    if (!is_past(kept_.trimmed, date) || date > latest_trimmed_) return false;
    if (oldest == nullptr || is_ahead(date)) return true;
    // Disks differ a little on a batch's birth, and one that this disk has trimmed must not come back for that.
    return birth < oldest->birth() + (date <= oldest->date() ? clock_slack : 0us);
}

const Segment* Expiry::due(const SegmentIndex& index, bool is_full) const {
    const Segment* oldest = index.first_born();
    if (oldest == nullptr || !ticked_at_) return nullptr;
    for (const Segment* segment : {oldest, index.first_dated()}) {
        if (has_expired(segment->date(), segment->birth())) return segment;
    }
    if (!is_full) return nullptr;
    // Times that have yet to come say nothing of age, so the order of writing decides.
    const Segment* ahead = index.first_born(present_by(kept_.age_clock) + clock_slack);
    return ahead != nullptr && ahead->from < oldest->from ? ahead : oldest;
}

void Expiry::on_trimmed(const Segment& segment, const SegmentIndex& left) {
    kept_.untrimmed_from = std::max(kept_.untrimmed_from, segment.to);
    if (!segment.times) return save();
    UtcTime date = segment.date();
    raise(latest_trimmed_, date);
    if (is_ahead(date)) {
        raise(kept_.trimmed.ahead, date);
        date = left.first_dated() != nullptr ? std::min(left.first_dated()->date(), utc_) : utc_;
    }
    if (is_ahead(segment.latest())) {
        raise(kept_.trimmed.misdated, segment.latest());
    } else {
        date = std::max(date, segment.latest());
    }
    forgo(segment.batches, date);
}

void Expiry::forgo(const Holdings& batches, UtcTime date) {
    wire::Trimmed& gone = kept_.trimmed;
    if (is_ahead(date)) {
        raise(gone.ahead, date);
    } else if (is_too_old(date)) {
        raise(gone.for_good, date);
    } else if (date > gone.for_good) {
        raise(gone.for_now, date);
        gone.batches.add(batches);
    }
    save();
}

void Expiry::inherit(const wire::Trimmed& theirs, const wire::TimeSpan& doubt) {
    wire::Trimmed& gone = kept_.trimmed;
    const wire::Trimmed before = gone;
    raise(gone.misdated, theirs.misdated);
    if (theirs.ahead) raise(is_ahead(*theirs.ahead) ? gone.ahead : gone.for_good, theirs.ahead);
    if (theirs.for_good >= doubt.from) raise(gone.for_good, theirs.for_good);
    if (theirs.for_now >= doubt.from) {
        raise(gone.for_now, theirs.for_now);
        gone.batches.add(theirs.batches);
    }
    if (gone != before) save();
}

void Expiry::on_held(const Holdings& held) {
    wire::Trimmed& gone = kept_.trimmed;
    gone.batches.remove(held);
    if (gone.for_now && gone.batches.empty()) make_final(gone.for_good);
}

bool Expiry::is_ahead(UtcTime time) const { return time > utc_ + clock_slack; }

}  // namespace punctual
