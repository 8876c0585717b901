#pragma once

#include <deque>
#include <mutex>

#include "punctual/store/sqlite_disk.hpp"

namespace punctual {

/// Packs a store's closed segments one at a time, newest first. It learns of them from their notes. One thread may
/// `prepare` a pack while another writes, and the pack then shares a write's transaction and sync.
class Packer {
public:
    /// Takes in the notes that the store has at its opening.
    explicit Packer(const Notes& notes, std::function<net::MachineTime()> clock = net::machine_now)
        : clock_(std::move(clock)) {
        learn(notes);
    }

    /// As `DiskWriter::write`, with the pack that is ready, if any.
    std::optional<std::string> write(DiskWriter& writer, const StoreWrite& write);
    /// Whether a segment waits, and the next writes lack a pack.
    [[nodiscard]] bool has_work() const;
    void prepare(DiskReader& reader);
    /// As in `Store`.
    std::vector<PackedSegment> take_packed();

private:
    struct Waiting {
        LogPosition to = 0;
        int failures = 0;
    };

    void learn(const Notes& notes);
    /// The disk may fail for only a moment, so the segment is given up only after it has done so for minutes.
    void put_off(LogPosition from, Waiting segment);

    std::function<net::MachineTime()> clock_;
    mutable std::mutex mutex_;
    std::map<LogPosition, Waiting> waiting_;  ///< By their starts.
    std::multimap<net::MachineTime, std::pair<LogPosition, Waiting>> put_off_;
    std::deque<std::pair<Pack, Waiting>> ready_;
    std::vector<PackedSegment> packed_;
};

}  // namespace punctual
