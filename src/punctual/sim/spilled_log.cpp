#include "punctual/sim/spilled_log.hpp"

#include <algorithm>

namespace punctual::sim {
namespace {

constexpr std::size_t segment_bytes = 64 << 10;
constexpr std::size_t length_bytes = 4;

ByteView take_entry(ByteReader& reader) { return reader.take(reader.take_uint(length_bytes)); }

}  // namespace

void SpilledLog::append(ByteView entry) {
    put_uint(tail_, entry.size(), length_bytes);
    tail_.insert(tail_.end(), entry.begin(), entry.end());
    ++end_;
    if (tail_.size() < segment_bytes) return;
    if (!spill_) spill_ = std::make_shared<ScratchFile>();
    segments_.push_back({tail_first_, spill_->append(tail_)});
    tail_.clear();
    tail_first_ = end_;
}

void SpilledLog::cut(LogPosition end) {
    if (end >= end_) return;
    for (; tail_first_ > end; segments_.pop_back()) {
        tail_first_ = segments_.back().first;
        if (tail_first_ <= end) tail_ = spill_->read(segments_.back().extent);
    }
    ByteReader reader(tail_);
    for (LogPosition position = tail_first_; position < end; ++position) take_entry(reader);
    tail_.resize(tail_.size() - reader.left());
    end_ = end;
}

void SpilledLog::visit(LogPosition from, LogPosition to,
                       const std::function<void(LogPosition, ByteView)>& visitor) const {
    const auto scan = [&](LogPosition position, ByteView bytes) {
        for (ByteReader reader(bytes); reader.left() > 0 && position < to; ++position) {
            const ByteView entry = take_entry(reader);
            if (position >= from) visitor(position, entry);
        }
    };
    if (from < tail_first_) {
        auto segment = std::prev(std::ranges::upper_bound(segments_, from, {}, &Segment::first));
        for (; segment != segments_.end() && segment->first < to; ++segment)
            scan(segment->first, spill_->read(segment->extent));
    }
    scan(tail_first_, tail_);
}

}  // namespace punctual::sim
