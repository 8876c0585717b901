#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "punctual/gateway/store.hpp"
#include "punctual/record/scratch_file.hpp"

namespace punctual::sim {

/// A log of entries that keeps only its newest 64 kB in memory. The rest is in a temporary file without a name,
/// which is only ever appended to, so a copy of the log is cheap and is not changed by what happens to the original.
class SpilledLog {
public:
    [[nodiscard]] LogPosition end() const { return end_; }
    void append(ByteView entry);
    /// Forgets the entries from `end` on.
    void cut(LogPosition end);
    void visit(LogPosition from, LogPosition to, const std::function<void(LogPosition, ByteView)>& visitor) const;

private:
    struct Segment {
        LogPosition first;
        ScratchFile::Extent extent;
    };

    std::shared_ptr<ScratchFile> spill_;
    std::vector<Segment> segments_;
    std::vector<std::uint8_t> tail_;  ///< Entries from `tail_first_` on, each after its length.
    LogPosition tail_first_ = 0;
    LogPosition end_ = 0;
};

}  // namespace punctual::sim
