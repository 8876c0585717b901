#include "punctual/record/scratch_file.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "punctual/core/check.hpp"

namespace punctual {

ScratchFile::Part::Part(std::uint64_t from) : offset(from), writer(getpid()) {}

ScratchFile::Extent ScratchFile::append(ByteView block) {
    if (parts_.back().writer != getpid()) parts_.emplace_back(size_);
    parts_.back().file.write(block);
    return {std::exchange(size_, size_ + block.size()), block.size()};
}

std::vector<std::uint8_t> ScratchFile::read(Extent extent) const {
    const Part& part = *std::prev(std::ranges::upper_bound(parts_, extent.offset, {}, &Part::offset));
    std::vector<std::uint8_t> block(extent.size);
    check(part.file.read_at(extent.offset - part.offset, block).size() == block.size(), "a block is read back whole");
    return block;
}

}  // namespace punctual
