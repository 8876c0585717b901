#include "punctual/gateway/segment_index.hpp"

#include <limits>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

std::optional<Segment> listed_segment(const std::string& name, ByteView note) {
    return name.starts_with(segment_note_prefix) ? from_note<Segment>(note) : std::nullopt;
}

void SegmentIndex::add(Segment segment) {
    if (by_position_.contains(segment.from)) return;
    size_.bytes += segment.bytes;
    if (segment.times && segment.batches.empty() && segment.bytes > 0) {
        size_.emptied += segment.bytes;
        emptied_.emplace(segment.date(), segment.from);
    } else if (awaits_packing(segment)) {
        size_.to_pack += segment.bytes;
    }
    most_ahead_ = std::max(most_ahead_, segment.latest() - segment.date());
    const std::pair key{segment.date(), segment.from};
    const Segment& added = segments_.emplace(key, std::move(segment)).first->second;
    by_position_[added.from] = by_birth_[{added.birth(), added.from}] = &added;
}

Segment SegmentIndex::take(const Segment& segment) {
    size_.bytes -= segment.bytes;
    if (emptied_.erase({segment.date(), segment.from}) > 0) {
        size_.emptied -= segment.bytes;
    } else if (awaits_packing(segment)) {
        size_.to_pack -= segment.bytes;
    }
    by_position_.erase(segment.from);
    by_birth_.erase({segment.birth(), segment.from});
    return std::move(segments_.extract({segment.date(), segment.from}).mapped());
}

const Segment* SegmentIndex::first_dated() const { return segments_.empty() ? nullptr : &segments_.begin()->second; }

const Segment* SegmentIndex::last_emptied() const {
    return emptied_.empty() ? nullptr : starting_at(emptied_.rbegin()->second);
}

const Segment* SegmentIndex::first_born(UtcTime after) const {
    const auto place = by_birth_.upper_bound({after, std::numeric_limits<LogPosition>::max()});
    return place == by_birth_.end() ? nullptr : place->second;
}

const Segment* SegmentIndex::last_until(UtcTime time) const {
    const auto place = segments_.upper_bound({time, std::numeric_limits<LogPosition>::max()});
    return place == segments_.begin() ? nullptr : &std::prev(place)->second;
}

const Segment* SegmentIndex::starting_at(LogPosition position) const {
    const auto place = by_position_.find(position);
    return place == by_position_.end() ? nullptr : place->second;
}

const Segment* SegmentIndex::last_below(LogPosition position) const {
    const auto place = by_position_.lower_bound(position);
    return place == by_position_.begin() ? nullptr : std::prev(place)->second;
}

const Segment* SegmentIndex::first_ending_after(LogPosition position) const {
    if (const Segment* around = last_below(position); around != nullptr && around->to > position) return around;
    const auto place = by_position_.lower_bound(position);
    return place == by_position_.end() ? nullptr : place->second;
}

const Segment* SegmentIndex::newest_with(const Holdings& wanted, UtcTime no_later) const {
    auto place = segments_.upper_bound({no_later, std::numeric_limits<LogPosition>::max()});
    while (place != segments_.begin()) {
        const Segment& segment = (--place)->second;
        if (segment.batches.overlaps(wanted)) return &segment;
    }
    return nullptr;
}

std::vector<const Segment*> SegmentIndex::overlapping(const wire::TimeSpan& span) const {
    std::vector<const Segment*> found;
    const UtcTime from = std::max(span.from, UtcTime::min() + most_ahead_) - most_ahead_;
    for (auto place = segments_.lower_bound({from, 0}); place != segments_.end(); ++place) {
        const Segment& segment = place->second;
        if (segment.times && segment.times->overlaps(span)) found.push_back(&segment);
    }
    return found;
}

Holdings SegmentIndex::holdings() const {
    Holdings all;
    for (const auto& [key, segment] : segments_) all.add(segment.batches);
    return all;
}

}  // namespace punctual
