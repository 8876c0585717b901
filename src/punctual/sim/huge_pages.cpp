#include "punctual/sim/huge_pages.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>

namespace punctual::sim {

void prefer_huge_pages(std::size_t devices) {
    // About half as much again as a run takes.
    constexpr std::size_t bytes_per_device = 224 << 10;
    // Large blocks must come from the heap too, and the heap must keep the advised range when that is freed.
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
    const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
    const std::size_t bytes = devices * bytes_per_device / page * page;
    const std::unique_ptr<void, void (*)(void*)> range(std::aligned_alloc(page, bytes), std::free);
    if (range) madvise(range.get(), bytes, MADV_HUGEPAGE);
}

}  // namespace punctual::sim
