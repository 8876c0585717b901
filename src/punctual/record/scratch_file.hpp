#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "punctual/record/file.hpp"

namespace punctual {

/// Blocks of bytes, kept under TMPDIR in files without names, which go with the process however it ends.
/// After a fork both processes have the blocks so far, and neither sees those that the other adds.
class ScratchFile {
public:
    struct Extent {
        std::uint64_t offset = 0;
        std::uint64_t size = 0;
    };

    ScratchFile() { parts_.emplace_back(0); }

    Extent append(ByteView block);
    [[nodiscard]] std::vector<std::uint8_t> read(Extent extent) const;

private:
    /// What one process has written.
    struct Part {
        explicit Part(std::uint64_t from);

        std::uint64_t offset;
        pid_t writer;
        File file = File::temporary();
    };

    std::deque<Part> parts_;
    std::uint64_t size_ = 0;
};

}  // namespace punctual
