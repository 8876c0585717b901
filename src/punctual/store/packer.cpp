#include "punctual/store/packer.hpp"

#include "punctual/gateway/segment_index.hpp"

namespace punctual {
namespace {

// The wait doubles each time, so the last try comes after 17 minutes.
constexpr int most_packing_failures = 12;
constexpr Duration first_packing_wait = 250ms;
// One goes with a write while the next is being made.
constexpr std::size_t most_ready_packs = 2;

}  // namespace

void Packer::learn(const Notes& notes) {
    for (const auto& [name, note] : notes) {
        const std::optional<Segment> segment = listed_segment(name, note);
        if (segment && !segment->form.is_packed) waiting_[segment->from] = {segment->to};
    }
}

std::optional<std::string> Packer::write(DiskWriter& writer, const StoreWrite& write) {
    std::unique_lock lock(mutex_);
    std::optional<Pack> pack;
    Waiting segment;
    if (!ready_.empty()) {
        std::tie(pack, segment) = std::move(ready_.front());
        ready_.pop_front();
    }
    lock.unlock();
    const bool is_stored = pack && writer.write_with_pack(write, *pack);
    std::optional<std::string> error = is_stored ? std::nullopt : writer.write(write);
    lock.lock();
    if (is_stored) packed_.push_back({pack->from, pack->bytes.size()});
    if (pack && !is_stored) put_off(pack->from, error ? Waiting{pack->to} : segment);
    if (!error) learn(write.notes);
    for (auto due = put_off_.begin(); due != put_off_.end() && due->first <= clock_(); due = put_off_.erase(due))
        waiting_.insert(due->second);
    return error;
}

void Packer::put_off(LogPosition from, Waiting segment) {
    if (segment.failures == most_packing_failures) return packed_.push_back({from});
    const Duration wait = first_packing_wait * (1 << segment.failures++);
    put_off_.emplace(clock_() + wait, std::pair(from, segment));
}

bool Packer::has_work() const {
    const std::scoped_lock lock(mutex_);
    return !waiting_.empty() && ready_.size() < most_ready_packs;
}

void Packer::prepare(DiskReader& reader) {
    std::unique_lock lock(mutex_);
    if (waiting_.empty()) return;
    const auto [from, segment] = *waiting_.rbegin();
    waiting_.erase(from);
    lock.unlock();
    const std::optional<std::vector<StoreEntry>> rows = reader.read_as_stored(from, segment.to);
    // A crash may have come between a pack and the note that tells of it.
    const bool is_done = rows && rows->size() == 1 && rows->front().position + 1 == segment.to &&
                         start_of_pack(rows->front().bytes) == from;
    std::optional<Buffer> bytes = rows && !is_done && rows->size() == segment.to - from ? pack(*rows) : std::nullopt;
    lock.lock();
    if (bytes) {
        ready_.emplace_back(Pack{from, segment.to, std::move(*bytes)}, segment);
    } else if (rows) {
        packed_.push_back({from, is_done ? std::optional(rows->front().bytes.size()) : std::nullopt});
    } else {
        put_off(from, segment);
    }
}

std::vector<PackedSegment> Packer::take_packed() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(packed_, {});
}

}  // namespace punctual
