#include "memory/heap.hpp"

#include <malloc.h>

#include <atomic>
#include <cstdlib>
#include <new>

namespace {

std::atomic<std::size_t> in_use;
std::atomic<std::size_t> allocations;

void* take(std::size_t bytes, std::size_t alignment) {
    void* block = memalign(alignment, bytes);
    if (block == nullptr) throw std::bad_alloc();
    in_use += malloc_usable_size(block);
    ++allocations;
    return block;
}

void give_back(void* block) {
    in_use -= malloc_usable_size(block);
    std::free(block);
}

}  // namespace

std::size_t punctual::heap_bytes() { return in_use; }
std::size_t punctual::heap_allocations() { return allocations; }

// The library's array forms call these.
void* operator new(std::size_t bytes) { return take(bytes, alignof(std::max_align_t)); }
void* operator new(std::size_t bytes, const std::nothrow_t& /*tag*/) noexcept { return operator new(bytes); }
void* operator new(std::size_t bytes, std::align_val_t to) { return take(bytes, static_cast<std::size_t>(to)); }
void operator delete(void* block) noexcept { give_back(block); }
void operator delete(void* block, std::size_t /*bytes*/) noexcept { give_back(block); }
void operator delete(void* block, std::align_val_t /*to*/) noexcept { give_back(block); }
void operator delete(void* block, std::size_t /*bytes*/, std::align_val_t /*to*/) noexcept { give_back(block); }
