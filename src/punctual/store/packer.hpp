#pragma once

#include <mutex>

#include "punctual/store/sqlite_disk.hpp"

namespace punctual {

/// Packs a store's closed segments one at a time, newest first. It learns of them from their notes. One thread may
/// `prepare` a pack while another writes, and the pack then shares a write's transaction and sync.
class Packer {
public:
    /// Takes in the notes that the store has at its opening.
    explicit Packer(const Notes& notes) { learn(notes); }

    /// As `DiskWriter::write`, with the pack that is ready, if any.
    std::optional<std::string> write(DiskWriter& writer, const StoreWrite& write);
    /// Whether a segment waits, and no pack is ready.
    [[nodiscard]] bool has_work() const;
    void prepare(DiskReader& reader);
    /// As in `Store`.
    std::vector<PackedSegment> take_packed();

private:
    void learn(const Notes& notes);

    mutable std::mutex mutex_;
    std::map<LogPosition, LogPosition> waiting_;  ///< Each segment's end, by its start.
    std::optional<Pack> ready_;
    std::vector<PackedSegment> packed_;
};

}  // namespace punctual
