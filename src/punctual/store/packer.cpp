#include "punctual/store/packer.hpp"

#include "punctual/gateway/segment_index.hpp"

namespace punctual {

void Packer::learn(const Notes& notes) {
    for (const auto& [name, note] : notes) {
        const std::optional<Segment> segment = listed_segment(name, note);
        if (segment && !segment->form.is_packed) waiting_[segment->from] = segment->to;
    }
}

std::optional<std::string> Packer::write(DiskWriter& writer, const StoreWrite& write) {
    std::unique_lock lock(mutex_);
    std::optional<Pack> pack = std::exchange(ready_, std::nullopt);
    lock.unlock();
    const bool is_stored = pack && writer.write_with_pack(write, *pack);
    std::optional<std::string> error = is_stored ? std::nullopt : writer.write(write);
    lock.lock();
    if (is_stored) packed_.push_back({pack->from, pack->bytes.size()});
    // If the pack alone was in the way, its segment waits for the next start.
    if (error && pack) waiting_[pack->from] = pack->to;
    if (!error) learn(write.notes);
    return error;
}

bool Packer::has_work() const {
    const std::scoped_lock lock(mutex_);
    return !waiting_.empty() && !ready_;
}

void Packer::prepare(DiskReader& reader) {
    std::unique_lock lock(mutex_);
    if (waiting_.empty() || ready_) return;
    const auto [from, to] = *waiting_.rbegin();
    waiting_.erase(from);
    lock.unlock();
    const std::vector<StoreEntry> rows = reader.read_as_stored(from, to);
    // A crash may have come between a pack and the note that tells of it.
    const bool is_done = rows.size() == 1 && rows[0].position + 1 == to && start_of_pack(rows[0].bytes) == from;
    std::optional<Buffer> bytes = !is_done && rows.size() == to - from ? pack(rows) : std::nullopt;
    lock.lock();
    if (is_done) packed_.push_back({from, rows[0].bytes.size()});
    if (bytes) ready_ = Pack{from, to, std::move(*bytes)};
}

std::vector<PackedSegment> Packer::take_packed() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(packed_, {});
}

}  // namespace punctual
